# Ranks: the highest version wins

## The problem

A dispatch service was built from the manual on `4b6f65b7`. Its scanners and trucks send late and out of order, and shuffled updates left 25 of 30 rows on an old status.
The workaround was a conditional write in a loop: 14 lines, and a second for each update.

So a `set` can have a `rank`. It must be an ordinary write, the join must stay associative, and rows without ranks must cost what they did.

## The rule

A register already keeps every value that no write has replaced, and shows the last in one order. A ranked write replaces nothing, and the rank comes first in that order.
Equal ranks need no rule of their own, because a write's logical time is later than that of all it has seen.

These options were weighed on paper. Only the last of each group was built.

| Question | Option | Why not, or why |
|---|---|---|
| What does a ranked write replace? | All that it has seen with a lower rank or none | If it drops an `unset` from its layer, that no longer reaches the higher rank in a layer beneath. The result then depends on the order of merges. |
| | Only lower ranks | It must visit every value for each write, so a busy register makes a tide quadratic. |
| | **Nothing** | The join is a maximum. Losers are dropped later, where metadata is. |
| One segment has an `unset` and a ranked `set`. | One value with a flag | A checked unset must drop the one and blank the other, which needs both stamps. |
| | A second list in each register | Every register grows. |
| | **One list, with a bit in the key** | The bit is computed, and never stored. |
| Where is the rank? | A field of each value and each `Change` | 8 to 16 bytes more memory for all, and another stored form. |
| | **A third variant beside "none" and "some", boxed** | The first two keep their bytes, and the type keeps its size. |

Three cases needed more than that:

- **A write's own operations.** Values of one segment have one origin, so an `unset` cannot tell its own write's rank from that of its neighbour. The write leaves out a ranked value that it later replaces, as it does for adds.
- **A checked unset** blanks values and leaves them their places. A blank of rank 100 would hide every later update below 100, so it drops ranked values instead.
- **A tidemark that stands still,** as after a replica's death, would keep every update of a busy register. Whoever has seen a segment has seen the earlier ones of its log.
  So a merge drops a value that has lost to a later one of its own log. With rising ranks, a register then keeps one value for each log.

## What assumed that a write can lose only to a concurrent one

- **`changes`** judged each write by the few tides that it had not seen. A rank can lose to a value of any age. So for a row with ranks it reads the whole row, from a version that it opens once and then keeps current. Other rows cost nothing more.
- **The lower bound on a large row's size** took a value without a stamp to hide nothing. With a rank it can.
- **Digests, and the keys of a `load`,** hash a row's encoding. `ranks` is last and left out if empty, so those of other rows are unchanged.

Parquet files leave ranks out. The export and the digest of a large row hold its ranks in memory, though not its values.

A wrong step: ranks were first counted in the sizes that a large row's directory stores. `verify` computes those again, so it would have refused such a row of an earlier version. No test showed that, and reading the code did.

## What the join costs

A program gathers 100 tides of 1,000 sets from 300 logs, on three registers of each row. It encodes, decodes and joins each delta, drops stable metadata, and reads the row.
The figures are millions of instructions by `valgrind --tool=cachegrind`, in a release build. They include making the writes.

| Rows | `79223a66` | No ranks, first version | The key is compared without being built | Losers are sought only if two values are stable, lists are sorted only if needed, and a read finds each winner once | All sets have ranks |
|--:|--:|--:|--:|--:|--:|
| 100,000 | 1,214 | 1,245 | 1,251 | **1,227** | 1,442 |
| 1,000 | 957 | 1,011 | 1,010 | **958** | 1,284 |
| 3 | 676 | 815 | 713 | **689** | 909 |

So rows without ranks take 0 to 2% more instructions in the join, where the aim was none. Their bytes and their memory are exactly as before. A time in milliseconds as the rank adds 6 bytes to a value before compression.
Inserting a read's registers straight into their map gave 1,187 and 933. It was dropped, since it compares more names for rows with more than a few registers.

## Small things from the same service

- **Versions in `status`.** Each process already stored the features that it understands, as a variable-length integer. Its version is now the high half of that integer, so no object got a new field, and the simulator's bytes are the same.
- **`dev --test`** is `dev` with other defaults, one compactor, and a poll every 10 ms in place of 50. One process would start sooner, but would not be the program that users deploy.

`dev --test` printed its URL after 0.41 to 0.54 s in five starts of a debug build, on 32 cores with a load of over 100. Ranked writes have cases in `scripts/speed`, which have not been run yet.

## Planted bugs

Seven of the nine in `ranks.bugs` failed a law at once, and `ranked_set_is_no_touch` fails seed 15 of the kind `ranks`. `stable_rank_hides_unset` escaped 9,000 random histories, and now fails a law of its own.
