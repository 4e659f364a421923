# One order for all writes

## The problem

[A write replaced what it had seen, and timestamps decided the rest](no-clock.md). Those two relations can form a cycle. If C has seen B, and is dated before it, then a third write A can lie between their timestamps:
C beats B, B beats A, and A beats C. So [half of a write could win](bugs/wrong_clock_lets_half_a_write_win.md). That took only a timestamp that is behind one which it has seen.

The textbook answer is a hybrid logical clock, and [the project had given that up](clock.md): one timestamp from ten years ahead raised all later ones for ten years.

## The rule

It is T1 in [the protocol](../docs/protocol/keys-and-time.md). Writes are ordered by a *logical time*, which is an era and a time. A write takes its timestamp, or just more than the latest time that it has seen.
If that latest time is clearly from the future, the write takes the next era, with its own timestamp.

A write reads no row, so it needs the latest time of its whole past:

| Part of the past | Where its latest time comes from |
|---|---|
| The tides at its arrival | The header. The gatherer keeps the maximum, and needs no clock for that. |
| The own saved segments | The own log |
| A token's tide | That tide's header, which the replica notes while any write waits |
| A token's segment | The token |

The timestamp itself is not changed. Expiry, the refusal of strong writes and the metrics go on reading the plain clock.

## What was tried

[The model](../testing/models/order.py) came first. The design passes 2,000 histories, and each of its eight switches fails within four.

| Option | Result |
|---|---|
| Timestamps alone, as before | A write is before one that it has seen. |
| Always raise, with no eras | Concurrent writes are still out of order 5 s after the last wrong clock, and stay so for as long as that was ahead. |
| The gatherer begins an era when the latest time is ahead of its clock | This was the plan, and a first model without tokens passed. But a gatherer whose clock is behind begins an era in every tide. Writes with right clocks are then ordered by the tide that they have seen (`era_by_tide_date`). |
| The writer begins one when that time is ahead of its own clock | One replica that is behind disturbs all others in the same way (`era_by_own_clock`). |
| **The writer begins one if both clocks say so** | Chosen. Neither clock alone disturbs anyone, and a header follows from its segments, so `repair` has nothing more to know. |
| Leave tokens as they are, and take the latest time of the tide that brings the token's segment | That tide has later writes too. A write that waits then beats them, with right clocks (`order_at_stamp`). Only a token of format 4 is treated so. |
| Put the latest time into every token | The released Python client would take a token without a segment for an unknown one, and keep each for ever. All three ignore what follows a segment. |
| Keep the era in the timestamp's upper 16 bits | On paper. A clock that stays ahead begins up to an era in each tide, which uses those up in an hour. |
| An offset that is added to every clock, in place of eras | On paper. A clock that stays a century ahead overflows it in days. |
| Let the join forget which values a write has seen, since the order now implies that | Not done. Rows of format 4 need it to keep their winners, and [ranks](#a-register-with-a-rank) will need it. |

A token's tag does not cover its time. The replica lowers that time to the latest in its tides, so a made-up one can raise no write further than a strong write goes.

## What it costs

No request, wait or timer is added. With right clocks no time is raised, and the simulator's oracle demands that. The era is stored above the tie, in the same integer, so a write or a row of the first era has the same bytes as in format 4.

| | Before | After |
|---|--:|--:|
| A tide's header | | 9 bytes more |
| A token with a segment | | 7 bytes more |
| A tide of 1,500 `set`s, bytes for each | 10.07 with the new header, in the first era | 10.08 in a later era, or if all are raised |
| A value's stamp in a later era, before compression | | 4 bytes more, until the tidemark has passed it |
| A row in memory | | The same |
| Gathering a `set`, on 1,500 rows and on 5 | 188 and 298 ns | 205 and 294 ns |
| Joining it | 138 and 160 ns | 140 and 153 ns |
| Gathering and joining an `incr`, on 1,500 rows, with [the removal of counters](bugs/revert_leaves_a_new_counter_at_zero.md) | 165 and 59 ns | 167 and 66 ns |

The times are of the crate `crdt` alone, for tides of 1,500 writes from 150 logs. Each is the best of three alternating runs of 60 repeats. The machine was overloaded, and the worst runs of either version took up to twice as long.

**A timestamp that is ahead now disturbs other writes for a moment.** A write that has seen it must come after it, and so after a later write that has seen neither. No single order avoids that.
It ends when all replicas have seen the new era. A lead of under about 3 s begins no era, and lasts that long. While a replica stays ahead and goes on writing, concurrent writes are ordered only to within the time that a write takes to show.

## What no rule fixes

A replica with a wrong clock knows the store's time only to within a second and a round trip. Take two runs in which an answer takes 3 s: the request is slow in one, and the answer in the other.
The replica sees the same in both, and the true time differs by 3 s. So of two writes that have not seen each other, and are [1.5 s apart](bugs/s3_rounds_date_up.md#clocks-2060000567), the earlier can win.
No order helps, since nothing else connects the two. Only a write that first waits for all earlier ones avoids it, and that is a strong write. [The promise](../docs/promises.md#clocks) has always allowed for the round trip.

Second reading: the argument holds, and the case is inside that promise. It is no longer among the known issues.

## A register with a rank

A `set` with a user's `rank` is planned, and not built. The highest rank is to win, whatever each write had seen. This is what it will store, so that the present format need not change again.

- **In a segment,** it is a new variant at the end of `Change`. The write's logical time is as for any other.
- **In a row,** a value has the tag 0 for an `unset` and 1 for a plain value. The tag 2 will be a rank and a value. The rank is beside the value, and not in the stamp, since it must stay when the stamp is dropped. Other registers gain no byte.
- **The winner** is the highest by rank, logical time, log and tie. No rank is lower than every rank.
- **What a write replaces** still goes by its past. A plain `set` or an `unset` replaces all that it has seen. A ranked `set` replaces none, since a later `unset` may have seen only the winner.
- **Losers** are dropped as today, once the tidemark has passed them and the winner: whatever replaces one of those replaces both.
- **A layer must remember what its writes have seen** until it reaches down to their `seen`. Today each write's own value does that. So a plain value that has lost to a rank must stay until then, and only one that has seen all lower layers may stand for "replaces everything beneath".
  For that, the rule for losers keeps one such value beside the winner in every layer but the bottom.

The word *rank* is kept for this number alone.
