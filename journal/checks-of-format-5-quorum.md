# Checks of format 5: the quorum

An independent test of [marks and replacements](replacing-places.md), [leases and fences](quorum-fences.md), and the upgrade of a quorum of 4b6f65b7.
It used real processes on a busy machine, and a debug build of 21b8b1db. The fixes were checked on 6081f28a.

## What it found

| Find | Runs | State |
|---|---|---|
| An `upgrade` failed after it had stored the marks, and the old program went on. A place was rolled back by 12 s, and the next `upgrade` let it count. With another place down, **a saved write was lost.** | 2 of 2. Not without the first `upgrade`. | [Fixed](format-5.md). The same run now keeps the write. |
| `upgrade` failed while any one place was down or empty, and called a healthy one emptied. | 7 of 7. Not with all three places. | [Fixed](format-5.md) |
| A place that stays was rolled back during an interrupted move. Neither `places set` nor `repair` could end the move, so no place was spare again. | 3 of 3. Not in format 4, or without the rollback. | [Fixed](../testing/known-bugs/fixed/rolled_back_place_stops_a_move.py). The first `places set` still fails, but ends the move. |
| A replica was paused while its emptied place was replaced, and that bucket was then restored from a backup. It stays `stale` and refuses writes. It seems never to read the new list, since all its probes of the old one fail. | 3 of 3. Not without the restore. | [Open](../testing/known-bugs/fixed/returning_replica_stays_in_the_old_list.py) |
| A place that was empty at the upgrade is not replaced until `places set` is run. | 1 of 1 | That is rule Q29b. The runbook now says so. |
| A second place was lost during a replacement. `repair --accept-loss` restored a majority, but then failed with "the database is moving", and did not say what it had done. | 6 of 6 | Left. The database went on after a restart. |

## What held

**24 runs with chosen faults** had two compactors, and a writer and a strong reader at each of three replicas. Most ended by destroying a place, once `status` said that one could be spared.
They saved 8,533 writes. None of 2,363 strong scans lacked a write that was saved before it, or counted one twice.

| Fault | Runs |
|---|---|
| A place is emptied after a takeover that did without the third, and the old gatherer's region resumes. | 4 |
| A second place is down 5 to 25 s after one is emptied or rolled back, with a dead replica. | 3 |
| Writers are paused across the `repair` of an emptied place, and another place is then down. | 2 |
| A place is emptied during an interrupted move. One run led to the third find. | 2 |
| Two or three places answer 200 to 420 ms later. One is down, and then one is emptied. | 2 |
| One place is emptied five times, or all three are in turn. A named snapshot and the history stay readable. One began with an upgrade. | 4 |
| A replaced place is rolled back to the old list while another is down. One run led to the fourth find. | 2 |
| `upgrade` is killed four times, or is paused while another run ends. After the fix, it also ran with a place down, and twice with one empty. | 5 |

**Seven random runs** of 70 or 120 s recorded 13,192 saved writes and 41,451 reads: five of a quorum, one of mirrors and one of one bucket. Two of the quorum's emptied places or rolled them back.
Their judge allowed a deadline to be 1 s late, and `expire` now adds 3 s, so six runs failed that one check. With those 3 s allowed, the same records break nothing. Three more runs were stopped unjudged, to free the machine.

**The three earlier reproductions** pass, also without their triggers. With the last of them, a place loses all but its marks while another is down. A strong read still misses that write, as [the limits](../docs/fault-model.md) say, but its copies now stay.
Nothing raised an alarm in those 92 s, and `verify` passed.

## Not tried

Wrong or stopped clocks under a lease, a large fleet, and a move from mirrors to a quorum. No run aimed at the 500 ms of one lease.
