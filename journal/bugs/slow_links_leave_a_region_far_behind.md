# Slow links left a quorum's region far behind

**How it showed.** With Sydney's links slower by 1.0 to 1.15 s, writes took over 10 s to show there in 5 of 7 runs, and up to 17.8 s. Before tides were proven by their twins, they did in 1 of 8.

**Cause.** A slow store gets only eight new connections a second. For 20 tides a second, the replica sent each far place about 105 requests: fetches, calibrations and proofs, each with its twin. Those need 150 connections at that delay, so they queued.
A tide that Sydney's bucket lacked also took two long round trips, a HEAD and then a GET.

**Fix.** While the last probe took over a second, the reader asks its nearest place alone first, and a later tide proves what it finds. After a miss there, the witness gets a GET. Probes that only time the fetches go out at most every 200 ms. No timer is new.

**Attempts without a gain,** none of which is in the product:

| Attempt | Result |
|---|---|
| Check the places' trust more often after a slow check | The same times to the millisecond. A later tide's `acknowledged` needs no trust. |
| Size the window by the median round trip | The same times |
| A GET at the witness once a download had to go around | 20 s became 13 at a delay of 2.4 s in the simulator, which has no limit on connections. Real processes still took 14.8 and 16.8 s. |

**Tests.** `fixed/slow_links_leave_a_region_far_behind.py`: the slowest write of a run takes 5.5 to 6.5 s. `a_region_behind_slow_links_shows_writes_in_time`: with round trips of 1.9 s, 8.7 to 10.2 s became 4.9 to 7.1. With 2.4 s, 13.6 to 19.1 s became 7.3 to 9.9.

## The gatherer starved the region's place

The script still failed in 4 of 20 runs on a full machine, with up to 12.1 s. The guess was again the reader's connections. A listing of the buckets showed the cause: **Sydney's lacked seven of eight tides.**
Its answers came late, so the gatherer took it for silent, and sent it only trials. The reader then fetched 20 tides a second over the slow links, each in one to three round trips, and fell behind by chance.

**Fix.** A place that is late but still answers writes gets every tide of up to 256 KiB, with at most 128 in flight. One that throttles, queues or is unsound gets only trials, as before. Nobody waits for either.

| On a full machine | Runs | A run's slowest write | Over 10 s |
|---|--:|---|--:|
| Before | 20 | 4.2 to 12.1 s | 4 |
| After | 140 | 3.1 to 6.2 s | 0 |

`a_place_behind_slow_links_still_gets_every_tide` has the cause. A region with larger tides still reads them from the far places.

**Found by** an independent test of the quorum's fixes.
