# A quorum ended a log without a saved write, while its last holder was sending it slowly

**How it showed,** in the simulator only. A write of 1 MB was saved in two places just before its log was sealed, and its replica died. One place then lost the segment and its twin, and nothing showed that.
The gatherer's link to the other was slow. At 200 kB/s the log was retired without the write on 26 of 48 seeds, and was not retired within 90 s on 12 more.
If the standbys' links were slow too, each gatherer offered its place to the next.

**Cause.** Every probe of the slot downloaded both the segment and its twin, and shared a running download only after a second. The reader and the seal so sent over 30 GETs in 3 s.
They filled the link, small answers waited behind them, and the place seemed down. A request that did share showed no progress of its own.

**Fix.** Three parts, of which earlier attempts had at most two:

- A read of a slot asks only for its twin's size, and downloads the twin if the slot is of no use.
- It joins a running download before it sends anything.
- While it waits for that, it reports the link's progress as its own.

| Earlier attempt, at 200 kB/s | Lost, of 48 | Not retired |
|---|--:|--:|
| A waiting request counts 16 kB for each sign of the shared download. | 26 | |
| A place is not down while any body comes from it. | 26 | 14 |
| Also, a read shares a running download at once. | 0 | 48 |

**Tests.** `two_seals_wait_for_a_download_that_they_share_with_the_reader`, which now also demands that the log is retired, and `a_log_is_retired_although_every_gatherer_downloads_its_last_write_slowly`.

**Found by** a new scenario for the planted bug `slow_download_is_silence`.
