# A shared download hung the reader of a log

**Found by** a tester of [the fix for slow links](gatherers_on_slow_links_replace_each_other.md), before its release. A segment was damaged while its large carrier was downloading, and that log's later writes never showed.

**Cause.** The reader set its tail aside to fetch the carrier, and so waited for its own download, which nobody polled.

**Fix** (`shared_body.rs`). A download signals four times a second that it is being polled. Whoever misses three signals asks for the object itself.

**Test.** The script `fixed/damaged_segment_hangs_the_gatherers_reader`.
