# With no compactor, long scans got short ones refused

**How it showed.** In `sydney-start` 2441, 18 small scans got 429 from replicas with very little `--memory`. Two later runs of that seed had none, and the record is gone.
The test below shows the same symptom, but that it had the same cause is inferred.

**Cause.** A quarter of the memory for answers is kept for small requests, judged by the memory that they need. With no compactor, a scan of six rows needs blocks of a hundred tides, and so was
not small. It queued with long scans and digests, and was refused after a second.

**Fix.** A scan with a `limit` of up to 100 may use three quarters of that part, as long as its rows are small. It never queues for it, so it keeps no small request waiting.

**Test.** `long_scans_leave_room_for_short_ones_that_need_many_tides` in `crates/replica/tests/stalls`.

**Cost.** While such scans run, other small requests may have only a quarter of their part. More such scans at once than fit still get 429, as `--max-bytes` promises.

**Found by** the check of the promises.
