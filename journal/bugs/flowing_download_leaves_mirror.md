# A large download left its mirror although its bytes flowed

**How it showed.** A replica in Sydney that had just started fetched 1.2 MB from US-East, while its mirror was delivering 700 kB/s.

**Cause.** Each interval of 150 ms or more was judged alone against 250 kB/s. The first includes the wait for the first byte, and a body comes in bursts. The trace does not show which of the two it was.

**Fix.** The first interval needs only one byte, and a surplus counts toward the next interval.

**Test.** `a_large_download_stays_with_its_mirror_only_while_its_bytes_flow`, seed 4.

**Cost.** A body that stalls after its first bytes is given up at most two intervals later.

**Found by** that scenario, after another change had shifted its timing.
