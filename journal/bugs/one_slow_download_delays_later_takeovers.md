# One slow download delayed later takeovers

**Found by** an independent test of the fix for slow links.

**How it showed.** One write's downloads stalled for 1.5 s. A takeover 16 s later took 2.6 s, and not 0.6.

**Cause.** The gatherer announced a slow link for two minutes, unless a quick large download followed. One stall was enough for that.
And it never learnt of compaction's quick downloads, which have a client of their own.

**Fix** (`bucket/src/client/download.rs`). A link is slow only if it is so without the longest wait for a piece of the body. A later quick download of compaction also ends the announcement.

**Tests.** `fixed/one_slow_download_delays_later_takeovers.py`, and `a_gatherer_whose_link_was_slow_for_a_while…`, which failed 3 of 24 seeds with only the first half of the fix.

**What failed.** Letting a quick upload end the announcement left the same seeds. A gatherer downloads its own tide after it has stored it.

**Cost.** None was measured.

**Still open.** A link that was slow throughout its last large download counts as slow for two minutes, since nothing shows otherwise.
That is most likely if another process compacts. `…although_another_compacts` is an expected failure.
