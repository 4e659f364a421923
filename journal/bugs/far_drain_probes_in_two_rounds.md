# With a far gatherer and no LIST, strong reads timed out

**Found by** a random simulation: `faults` 1400000786, 1400001043 and 1400003502, and `keyed` 1400000410, 1400000926 and 1400003427.

**How it showed.** No compactor was left, a replica in Sydney gathered, and LIST failed. A strong read took over 5 s. No answer was wrong.

**Cause.** In place of a listing, a drain in a small fleet probes 87 slots of each log. It sent 64 at a time, and so took two round trips. It pays that again whenever the log grows during the search,
and a read that comes just after a drain has begun waits for two drains.

**Fix** (`MAX_PROBES_AT_ONCE` in `log/src/log_end.rs`). All the probes go out together.

**Test.** `strong_reads_with_a_far_gatherer_are_in_time_while_list_fails`. Without the fix, 5 of 60 seeds fail if LIST is refused, and 6 if it hangs. With it none does.

**Cost.** No more requests, but up to 87 at once for each log. A slow LIST has one round trip less to answer before the probes and the log's mark decide, as was already so in a drain of seven or more logs.

**What is left.** Drains still run one after another, so a far gatherer has little time to spare. See [the random runs](../rare-failures.md#runs-that-were-not-normal-in-time).
