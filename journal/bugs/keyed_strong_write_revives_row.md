# A strong write undoes what was written just after it arrived

**Fixed** by [storing the past of the arrival](../pasts.md): a keyed strong write is now refused with `row_deleted` too. It may still win over values and adds, which no rule can prevent.
The test is `a_keyed_strong_write_brings_no_row_back_and_every_attempt_is_told_so`. What follows is the first, partial fix.

**How it showed.** In `keyed_strong_write_revives_row`, a keyed strong write in Sydney brings back a row that US-East deleted 100 ms after the write had arrived.
In `waiting_write_undoes_later_changes` a strong write undoes a later value and a later add.

**Cause.** The write must see all that was saved before it began (D6), so it sees whatever it cannot prove to be later. That was every tide that its replica had applied when it noticed the end of its drain.

**Fix.** Three proofs that need no clock, for deletes, values and adds alike:

- The replica remembers the very tide that ended the drain (`state/drains.rs`). Tides that reach it late and together no longer widen the doubt.
- A write that has seen the tide with the request for the drain is later. So one slow log, which holds the drain up, no longer widens it.
- A keyed strong write asks for its drain at once, and not after its session and its receipt have come.

**Tests.** `a_strong_write_sees_no_more_than_its_drain_brings_however_late_it_gets_the_tides` and `a_strong_write_does_not_undo_what_is_written_while_a_slow_log_holds_up_its_drain`.

**Cost.** A repeat of a keyed strong write asks for a drain, although it does not wait for it.

## What remains

The doubt lasts until the gatherer has read the request and probed the logs. These are the changes at US-East that a keyed strong write undid, on real processes.
Deletes, values and adds gave the same numbers. With no fault the fix does not change them.

| The strong write is in | Sent 100 ms later | 200 ms | 250 ms | 300 ms | 400 ms | 500 ms | 600 to 800 ms |
|---|---|---|---|---|---|---|---|
| US-East | 4 of 4 | 0 of 4 | | 0 of 4 | 0 of 4 | 0 of 4 | 0 of 12 |
| Sydney | 4 of 4 | 12 of 12 | 4 of 8 | 1 of 12 | 0 of 12 | 0 of 4 | 0 of 12 |
| Sydney, in an idle fleet | | | | 0 of 2 | 2 of 2 | 1 of 3 | 0 of 3 |

That is about one round trip from the writer to the bucket, plus the gatherer's wait between probes. While nobody gathers, or the request cannot be stored, the doubt lasts that much longer.

**Why the writer cannot close it.** Take two runs. In one, a delete in US-East is answered just before the write is sent to Sydney. In the other it is sent just after the write has arrived. The delete takes 80 ms,
and nothing from Sydney reaches the bucket in under 150 ms. So every request can land in the same order in both runs, and only the clocks differ. The first run must apply the write, and the second must not.
What is left is one of these:

| Choice | Why not |
|---|---|
| Trust the clocks | A clock that is wrong by 100 ms drops a saved write (D6, D18). |
| Refuse the write | A healthy fleet would refuse keyed writes, and every final status already has a meaning (L6, K3, D13). Strong writes to a busy register would never succeed. |
| The writer probes every log itself | That leaves 110 ms, and needs no gatherer. But it takes several requests for each busy log, so over a thousand for each strong write at 300 replicas. |
| A delete waits 500 ms before its stamp | The delete then sees, and silently removes, what was written after *it* arrived. That moves the bug to every delete. |
| A segment with a delete is stored 500 ms late | Tried. The script then holds, 0 of 5. But a log is acknowledged in order, so all writes wait. At 100 writes a second, of which 2% are deletes, the median rose from 148 to 296 ms and the 99th percentile from 204 to 701 ms. The scenario `a_cluster_on_a_store_like_s3_recovers_once_throttling_ends` then missed its limit of 2 s. Values, adds and a paused gatherer stay as they are. |

To close it for values and adds too, every write would have to wait like that.

**Found by** a test.

## With a wrong clock

A review of the project's own records found that a delete from a replica whose time was a minute behind passed for an earlier one, so its row came back.
A delete now counts as earlier only if nothing contradicts its timestamp:

- It has seen no tide that was stored after the write arrived. That needs no clock.
- Its timestamp is not before the date of the last tide that it has seen.
- The write's own time is not after the date of the tide that ended its pull.

The tests are the scenario `no_clock_lets_a_strong_write_undo_a_delete_that_has_seen_a_later_tide`, and the script `wrong_clock_lets_a_strong_write_revive_a_row`. A wrong clock now causes more needless refusals.

**Left.** A delete can still be undone if it has seen no later tide, and the clock's error is too small for the tides' dates to show. These are the two runs above, with the same timestamps too.
To refuse both would refuse every strong write that follows a delete at another replica, which is what strong writes are for. So this is [a limit](../../docs/promises.md#a-write-that-waits).
