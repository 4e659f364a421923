# A gatherer offered its place while it was downloading large segments

**How it showed.** On a link of 1.5 MB/s, a write of 4 MB made the gatherer offer its place, and a replica took over.

**Found by** a second reader of a changed test, who restored its slower link as an expected failure.

**Cause.** While all its GETs were downloading, no new answer began. After 2 s the gatherer concluded that it could not read.

**Fix** (`read_silence` in `gatherer/src/term/health.rs`). The progress of a download counts as an answer.

**Test.** `gatherers_that_die_during_a_long_upload_after_a_slow_download…`, which was an expected failure.

**Cost.** While one body trickles in, a gatherer whose other reads get no answer does not count as unable to read. Its failed probes still lead to an offer.

**What is left.** A reader keeps up to six GETs of one slot in flight, and each that hits downloads the entry. We tried letting only the first download an entry of over 1 MiB.
At 500 kB/s a write of 4 MB then showed after 7 s instead of 41 s. It was not kept, for two reasons:

- `gatherers_that_die_during_a_long_upload_are_replaced_as_fast_as_any` kills at a fixed time. With the quicker download, every kill of seed 12 came too late to be held to 2 s, and the test failed.
- At 200 kB/s, gatherers still [replaced each other](../takeover.md#what-still-stops-a-takeover-or-causes-a-needless-one), during the upload of the tide.
