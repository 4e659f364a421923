# A quorum ends a log without a saved write, while its last holder is sending it slowly

**Open.** It was seen only in the simulator.

**How it shows.** A write of 1 MB is saved in two places just before its log is sealed, and its replica dies. One place then loses the segment and its twin, and nothing shows that.
The gatherer's link to the other is slow. At 200 kB/s the log is retired without the write on 26 of 48 seeds, and is not retired within 90 s on 12 more. At 450 kB/s 1 of 36 seeds fails, and at 520 kB/s none of 120.
By rule Q2b, a place that is sending the object must not count as lacking it.

If the standbys' links are slow too, at 600 kB/s, each gatherer offers its place to the next. The log is not retired within 90 s, on 12 of 12 seeds.

**Cause.** The seal takes that place for down, and two seals then end the log. Why is not fully traced. These are the suspects:

- A GET that waits for another's download (`shared_body.rs`) adds no bytes to its own `DownloadWatch`, so `until_late` sees no progress.
- Such a GET fails if the other download is dropped, and that counts as a failure of the place.
- The reader and the seal sent over 30 GETs for the two objects in 3 s. Each downloads for a while before it shares, and small answers wait behind those.

**Tried.** Counting 16 kB for each sign that the shared download is running. At 200 kB/s, 26 of 48 seeds still lost the write, so the first suspect alone is not the cause.

**Tests.** `two_seals_wait_for_a_download_that_they_share_with_the_reader` and `a_log_is_retired_although_every_gatherer_downloads_its_last_write_slowly` are expected to fail.

**Found by** a new scenario for the planted bug `slow_download_is_silence`.
