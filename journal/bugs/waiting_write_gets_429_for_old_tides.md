# A replica with little memory refused a small write that waited

**How it shows.** In `tiny` 5158, and in the script `waiting_write_gets_429_for_old_tides`, a small keyed write waited for seconds at a replica with 1 MiB of memory or less. Meanwhile a replica that was 2 s behind set the same register.
The write got 429 `overloaded`, although its replica was idle (L6, L9). With 256 MiB it is saved. The write is refused and not lost, so it is safe to send again.

**Cause.** The waiting write must give way to the other value, unless a delete has overruled that value (rule W8). To tell, the replica needs every tide since the last that the other writer had seen.
It pins only the tides that come after the write's arrival, so it may have dropped the earlier ones (`extend_back` in `replica/src/state/arrival.rs`).

**What was considered.** No change was tried.

| Idea | Why not |
|---|---|
| Guess that the value counts, or that it does not | The first can drop a saved write, and the second can undo a later one. |
| Pin earlier tides too | A write that arrives cannot know how far back it will need them, and they may be gone already. |
| Fetch the row's tombstone from the bucket | It might work. But the check is made under the replica's lock, so the write would have to wait and be checked again. That is too large a change for a refusal that is safe. |

**Fix.** Rule W8 is gone. The write keeps [the past that it arrived with](../pasts.md), and needs no tides in memory.

**Test.** `a_small_write_that_waits_is_not_refused_for_tides_from_before_its_arrival` in `testing/sim/tests/scenarios/short_memory.rs`.

**Found by** the check of the promises.
