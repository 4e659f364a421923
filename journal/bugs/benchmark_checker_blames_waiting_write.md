# The benchmark's checker called right answers wrong

**How it showed.** One run at [the peak](../cost-of-fixes.md#the-fixes-for-lost-objects-and-for-catching-up) reported eight wrong answers, and their text was not kept. It has no script.
With working sets of 20 rows and 30% of requests failing over (two constants in `workload/standard.rs`), three replicas gave 582 in 15 s.

**Cause.** A write that fails over waits for the tide that brings its session's last segment. The checker took it to have seen that whole tide. Since rule W8 it has seen
only what its token covers, so a delete from a third log in the same tide overrules it, as D12 says. The checker then rejected every later answer about that row.

**Fix.** The checker knows the segment that the token names, as the checker of `torture` always did. The same load then gave no wrong answer in three runs.
At the peak the case is rare, and one case gives several reports, which fits. That it caused those eight cannot be proved.

**Tests.** `a_write_that_waits_has_seen_its_token_but_maybe_not_the_rest_of_that_tide` and `only_the_last_segment_of_a_session_is_beyond_its_tokens_tide`.

**Cost.** None. The database did not change.

**Found by** the benchmark.
