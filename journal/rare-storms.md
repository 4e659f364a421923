# The last failing storms

## The problem

Of about 143,000 storms on b5893c6, seven failed. Earlier runs had left five more causes, whose seeds
had since shifted. Each was traced on the commit where it failed. Each fix has a story, because any
change shifts the schedules, and a seed that passes afterwards proves little.
The seeds from 40000000 on are from a later run of 70,000 storms, on f69ef5d.

## Causes

| Storm | Cause | Fix |
|---|---|---|
| `faults` 20011744: a read is told that a tide is corrupt | The tide was swept, and a false seal took its slot. The reader found too few bytes, and then asked for the object's size to recognise a seal. By then the seal had been deleted too. | The reader asks the manifest, as everyone else does who meets a seal. An unreadable tide that the snapshot covers is gone, and not corrupt. |
| `loss` 20002496 and 20016640, `keyed-mixed` 20006172: a live owner does not store its lost segment again | The owner read one of its own segments back, got damaged bytes twice, and ended its log. It then dropped the saved segments that no tide had covered. | The owner keeps those segments, and mends them until the log is retired. |
| A replica asks for a new log 2 s late while LIST hangs | It first listed the old log's seals, to tell the waiting writes their outcome. | All work on an ended log now runs beside the next log. |
| `keyed` 20015480: a replica has no log after 10 s | While LIST and DELETE hung, the gatherer waited a second for each in turn, and read the mailboxes only every 2.3 s. The replica's name was also overwritten there three times. | The gatherer no longer waits for the deletion. |
| `keyed` 20020900, `clocks` 10019897: a read times out with `keep` 0 | One task both downloads the copy on disk and moves reads to the newest snapshot. While it downloaded, reads stayed on files that had been swept. | A read that finds a file gone interrupts the download. Files that are on the disk are kept. |
| `clocks` 10014772: a new log is sealed after 2.9 s, with `retire-after` at 3 s | Each stored tide added the time since the previous tide to each log's silence, although up to 1.1 s of it came before the log was admitted or raised its floor. | The count begins at the next stored tide. |
| `slow` 10010231: a large segment is not stored for 11 s after an outage | Each timeout of a large upload doubled the time allowed for its bytes, as it must on a slow link. An outage did the same, so the attempt that was lost at its end had the longest timeout. | The timeout does not double if small writes timed out during the attempt and none was answered. |
| The story of a late copy with `if_exists`, with tides every 50 ms: the answer takes 3.4 s | An awaited home's answer is an empty segment, which caused no tide. In a quiet database the write waited up to a second for the next one. | The answer causes a tide. In 200 seeds the longest wait was then 2.8 s. |
| `loss` 10007004: the bucket is not compact in time | The check allows time for each file, but counted the files before the first compactor had folded the backlog. | It counts them afterwards. See [changed tests](changed-tests.md). |
| `clocks` 40003468 and 40008182, `keyed-mixed` 40004113, `restore` 40005056 and 40005427: a replica has every tide, but takes no writes | A new follower counts as current only after one 404 has been checked against the manifest, and its first 404s had gone unchecked. While fetches are limited, a tide comes at every beat. Without writes those tides are not steady, so they get no calibration probes, and no 404 came again. | Such a follower asks for a slot that should still be free, as one does that every snapshot overtakes. |
| `faults` 40002704: a digest is refused 10 s after the faults | The limit on fetches was still in force. Only one read may wait for it, and a watch had taken that place. | Watches have a place of their own. |

## Rejected, and wrong guesses

- *Reading a damaged slot until the same bytes come twice,* before the owner ends its log. Two answers
  can be damaged in the same way, and a log can end for other reasons. Ending a log is always safe, so
  the defect was to forget its segments.
- *Doubling the timeout only if another write was answered meanwhile.* An import may send no other
  write, and would then never get through a slow link.
- The early seal in `clocks` 10014772 was first blamed on the 2 s that an awaited home has to answer.
  The sum of the times between its tides explains it without that.
- *Trusting a follower's estimate of the delay without a checked 404.* A lost tide that is put back looks
  like one that has just been stored, so a replica that is far behind could believe that it is current.
- *No tide at every beat while fetches are limited.* The limit would reach the replicas up to a second
  late, and a long `tide-gap` gives the same pattern of tides.

## What is left

- `keyed` 20007634: a strong read from Sydney times out after 5 s. The replica has 2,000 bytes of
  memory, so each try fetches indexes and then blocks. With `keep` 0, a merge replaces some of the files
  every second, and they are deleted 0.3 s later. A try that loses a file takes four or five round trips,
  including those for the manifest. No fix was made. `keyed-mixed` 40005097 has the same plan of memory,
  distance and `keep`. Its read takes 1.45 s to drain, and 0.66 s to find that some rows are too large for
  the cache. The first try to stream those loses a file after 1.6 s, and the second has only 1.3 s.
- An upload that is lost in an outage is still retried only after its timeout, which is 4 s and a second
  for each megabyte.
- Replicas can still overwrite each other in the mailboxes several times in a row.
- `loss` 40001146 at `f69ef5d`: a standby read a log's seal, and the store then lost that seal. The owner
  saved six writes behind it, and the log was sealed again. The standby took over, and retired the log at the
  first seal. Losing those writes is a [known limit](../docs/lost-objects.md#limits) when the store loses a seal.
  But the owner would raise no alarm, because it finds a seal behind its last segment. The oracle also takes the
  second seal for the end. Both lack the same fact: a tide that retires a log does not say where the log ended.

## 20,000 storms of each kind, at `a2c8489`

Seeds 50000000 to 50019999 of the seven kinds. Five of the 140,000 failed, and they are not fixed. In the first
three the store had lost or rolled back objects. The other two gave no wrong answer.

| Storm | What the trace shows |
|---|---|
| `loss` 50012554: a lost tide's slot is sealed | A standby began to examine the slot after its first loss, and froze. The tide was put back, and then lost again together with its copy. The standby woke and sealed the slot, although by then a seal in the next slot showed that it had been filled. |
| `loss` 50003264: `verify` does not name a lost segment | Both of its reads of the next segment were garbled, so it reported that one as corrupt instead. |
| `restore` 50001420: a replica lacks a row, and `verify` finds nothing | The bucket was rolled back under running processes, which the runbook forbids. The cause within the replica was not traced. |
| `clocks` 50010814, `keyed` 50014395: a read times out | Not traced. They have the plan of `keyed` 20007634 above: Sydney, 2,000 bytes of memory, and `keep` 0. |

After the last fix, 50,000 more ran from seed 60000000. Two failed, in ways that look like those above: `restore` 60001714
like `restore` 50001420, and `clocks` 60003300 with a read that times out in the same plan.
