# The last failing random runs

## The problem

Of about 143,000 random runs on b5893c6, seven failed. Earlier runs had left five more causes, whose seeds
had since shifted. Each was traced on the commit where it failed. Each fix has a scenario, because any
change shifts the schedules, and a seed that passes afterwards proves little.
The seeds from 40000000 on are from a later run of 70,000 random runs, on f69ef5d.

## Causes

| Random run | Cause | Fix |
|---|---|---|
| `faults` 20011744: a read is told that a tide is corrupt | The tide was swept, and a false seal took its slot. The reader found too few bytes, and then asked for the object's size to recognise a seal. By then the seal had been deleted too. | The reader asks the manifest, as everyone else does who meets a seal. An unreadable tide that the snapshot covers is gone, and not corrupt. |
| `loss` 20002496 and 20016640, `keyed-mixed` 20006172: a live owner does not store its lost segment again | The owner read one of its own segments back, got damaged bytes twice, and ended its log. It then dropped the saved segments that no tide had covered. | The owner keeps those segments, and repairs them until the log is retired. |
| A replica asks for a new log 2 s late while LIST hangs | It first listed the old log's seals, to tell the waiting writes their outcome. | All work on an ended log now runs beside the next log. |
| `keyed` 20015480: a replica has no log after 10 s | While LIST and DELETE hung, the gatherer waited a second for each in turn, and read the mailboxes only every 2.3 s. The replica's name was also overwritten there three times. | The gatherer no longer waits for the deletion. |
| `keyed` 20020900, `clocks` 10019897: a read times out with `keep` 0 | One task both downloads the local snapshot and moves reads to the newest snapshot. While it downloaded, reads stayed on files that had been swept. | A read that finds a file gone interrupts the download. Files that are on the disk are kept. |
| `clocks` 10014772: a new log is sealed after 2.9 s, with `retire-after` at 3 s | Each stored tide added the time since the previous tide to each log's silence, although up to 1.1 s of it came before the log was admitted or raised its floor. | The count begins at the next stored tide. |
| `slow` 10010231: a large segment is not stored for 11 s after an outage | Each timeout of a large upload doubled the time allowed for its bytes, as it must on a slow link. An outage did the same, so the attempt that was lost at its end had the longest timeout. | The timeout does not double if small writes timed out during the attempt and none was answered. |
| The scenario of a late attempt with `if_exists`, with tides every 50 ms: the answer takes 3.4 s | An awaited home's answer is an empty segment, which caused no tide. In a quiet database the write waited up to a second for the next one. | The answer causes a tide. In 200 seeds the longest wait was then 2.8 s. |
| `loss` 10007004: the bucket is not compact in time | The check allows time for each file, but counted the files before the first compactor had folded the backlog. | It counts them afterwards. See [changed tests](changed-tests.md). |
| `clocks` 40003468 and 40008182, `keyed-mixed` 40004113, `restore` 40005056 and 40005427: a replica has every tide, but takes no writes | A new tide reader counts as current only after one 404 has been checked against the manifest, and its first 404s had gone unchecked. While fetches are limited, a tide comes at every tick. Without writes those tides are not steady, so they get no calibration probes, and no 404 came again. | Such a tide reader asks for a slot that should still be free, as one does that every snapshot overtakes. |
| `faults` 40002704: a digest is refused 10 s after the faults | The limit on fetches was still in force. Only one read may wait for it, and a watch had taken that place. | Watches have a place of their own. |

## Rejected, and wrong guesses

- *Reading a damaged slot until the same bytes come twice,* before the owner ends its log. Two answers
  can be damaged in the same way, and a log can end for other reasons. Ending a log is always safe, so
  the defect was to forget its segments.
- *Doubling the timeout only if another write was answered meanwhile.* An import may send no other
  write, and would then never get through a slow link.
- The early seal in `clocks` 10014772 was first blamed on the 2 s that an awaited home has to answer.
  The sum of the times between its tides explains it without that.
- *Trusting a tide reader's estimate of the delay without a checked 404.* A lost tide that is put back looks
  like one that has just been stored, so a replica that is far behind could believe that it is current.
- *No tide at every tick while fetches are limited.* The limit would reach the replicas up to a second
  late, and a long `tide-gap` gives the same pattern of tides.

## What is left

- With a `keep` of a few seconds, a scan or digest that takes longer than 5 s begins again whenever it loses a file
  and a row has changed. A read can also lose a tide, which stays for only 2 s, if the replica has no memory for it.
- An upload that is lost in an outage is still retried only after its timeout, which is 4 s and a second
  for each megabyte.
- Replicas can still overwrite each other in the mailboxes several times in a row.

## 20,000 random runs of each kind, at `a2c8489`

Of seeds 50000000 to 50019999 of the seven kinds, five failed. Of 50,000 more from seed 60000000, two failed.
Each was traced at `cd17eb4`. The first two rows are from earlier runs, at `f69ef5d` and `942d316`.

| Random run | Cause | Fix |
|---|---|---|
| `loss` 40001146: six saved writes are lost with no alarm | A standby read a log's seal, and the store then lost that seal. The owner saved writes behind it, and the log was sealed again. The standby took over, and retired the log at the first seal. The owner found a seal behind its last segment, and so saw nothing wrong. | See below. The writes are still [lost](../docs/lost-objects.md#limits), but the owner raises the alarm. |
| `keyed-mixed` 7000660: `verify` does not name a lost segment | One tide took the last segments of a log and retired it. One of them was lost, and the owner deleted the seal. `verify` looked only in live logs, as in [`loss` 4751](lost-objects.md#four-random-runs-that-failed). | The fix for that random run covers this one, since later segments acknowledge the lost one. It did not cover the very last segment of a log. See below. A scenario has both cases. |
| `restore` 50001420 and 60001714: a replica lacks a row, and `verify` finds nothing | After a rollback, an old compactor published the old chain over the new one. Its check had found the other chain's seal. But the whole check had 1 s, and was left out when its last GET was late. | Only the listing has a time limit. Without a listing, every slot is asked for. If a request fails, the check is repeated. |
| `loss` 50003264: `verify` does not name a lost segment | Both reads of the next segment were garbled, so `verify` called that one corrupt and had no witness. It read copies only once. | It reads each object of the logs until it is intact or the same bytes come twice, as a sealer does. |
| `loss` 50012554: a lost tide's slot is sealed | A standby examined the slot after its first loss, and was paused. The tide was put back, and then lost again together with its copy. The standby resumed and sealed the slot. Other processes had raised the alarm. | None. Another look before the seal would only move the gap, since a process can pause just before its PUT. It is among the [limits](../docs/lost-objects.md#limits). |
| `clocks` 60003300, `keyed` 50014395 and `clocks` 50010814: a read times out | Each try lost a file to the sweeper. | [See below](#far-reads-that-time-out). |

**Where a log ended.** A header does not list retired logs, and one tide could take a log's last segments and retire it. So
nothing said where the log had ended. A new field in the tide would say it, but would need every tool to know of it. Instead
the gatherer now retires a log only after a tide has listed its last segment, which costs at most one more tide. The owner compares
that number with the last segment that it saved, and `verify` needs no other witness. The oracle lost an excuse and a guess.
An owner that skips those tides still has only the seals to go by.

## Random runs after those fixes

| Random run | Cause | Fix |
|---|---|---|
| `keyed` 71000516: a replica in Sydney takes no writes 10 s after the faults | Its tide reader was examining a slot, and had found objects in the 32 slots after it. They were swept before it read them. It tried one after another, at 0.3 s each, and could not go on to the snapshot meanwhile. | If the last object shows nothing, all the others are read together. |
| `loss` 70003421: a digest times out | Nothing was swept. A replica remembers stretches of deleted rows, and later writes had divided one into many. After each piece the digest opened all of its 29 SSTs again, which took two round trips. | A merge skips forward within the blocks that it has. |
| The scenario of `verify` with garbled answers: an intact segment is called truncated | The same damaged bytes twice counted as damage in the bucket, but two answers can be cut short at the same place. | They must also have the object's size. |

## Far reads that time out

`keyed` 20007634 and 50014395, `clocks` 50010814 and 60003300, `keyed-mixed` 4854 and 40005097 gave no wrong answer. Each
asks for about 20 rows at a replica in Sydney that has 2,000 bytes of memory, and so keeps no index. A try takes 0.3 s for the
indexes, 0.3 s for the blocks, and more for rows that are too large for the cache. It may also wait 1 s for the limit on fetches.
With `keep` 0, merges deleted some of its files within a second, and the next try did no better.

**Replaced files now stay for 5 s, whatever `keep` says.** That is the default timeout of a read. In a scenario where every write
changes every row, reads used to time out, and now take 2.3 s at most.

- *Keeping what a try has fetched* is already done for finished rows. It cannot help a row whose own fetches take longer than
  its files last.
- *Waiting for the limit on fetches before taking a view* would delay reads that the caches can answer. The 5 s cover that wait.
- *The same 5 s for tides* would be one rule less. But several scenarios need a tide to be swept within seconds.

The price is that random runs seldom lose a file now. In 150 `faults` runs, replicas asked for a swept file 2 times, against 176
before. A new scenario pauses a read, a scan and a digest until their files are swept.

## The 10 s without a compactor

In `faults` 72001062 and 80002145, a replica in Sydney starts while every compactor is dead and LIST is slow or hangs. The last
gatherer had stored only the copy of a tide. The replica took no writes after 10 s. A scenario of this case took 8.1 to 15.6 s,
and over 10 s in 20 of its 48 runs. It now takes 5.9 to 7.9 s, and demands 8.5 s.

| Wait | Change |
|---|---|
| A standby's deadline included its estimate of the round trip. Each rise of that estimate looked like evidence of a live gatherer, and the standby began to prepare again. | The estimate is taken once. |
| A free slot was compared with the later slots, and then with their copies: five round trips. | Both at once: three. |
| A far replica began to prepare 1.6 s before its deadline, and needed up to eight round trips. | It begins that much earlier, but not before 1.4 s of silence. |
| A new gatherer waited 1 s for a listing before it read the mailboxes, and 1 s in each later round. | It waits only for a listing that follows one which was answered. |
| The first tide admitted nobody, so a new replica waited for a second drain. | A standby looks for join requests while it seals. A replica waits up to one round trip for them. |
| A replica waited 1 s for a listing to check its local snapshot. | Up to 32 tides are checked without a listing, in one round trip. |

With more tides than that after the snapshot, the last of these waits remains.

After all these fixes, seeds 81000000 to 81004999 of the seven kinds passed.

## The age of a read

A replica that caught up across several terms answered `"stale": false` while it was 20 s behind, and no random run noticed. The oracle
now demands that a read is at most 3 s further behind the newest tide than its `age_ms` says. With that defect put back, a new scenario fails.
The check also failed in 10 of 964 `loss` runs, such as 81005046, by up to 24 s, and in `keyed-mixed` 81006559. In each a tide had been lost. That was not fixed.
It is among the [limits](../docs/lost-objects.md#limits), and the check is left out once a random run has lost an object.

## 84,000 random runs at `4c45aa0`

These were 12,000 of each kind, from the seeds 91000000 and 93000000. Three failed the check of a read's
age. In each the rows were right for the version that the read reported.

A replica infers its age from the time between a probe that missed a tide and one that found it. That misleads it if the tide arrived much
later than it was cut.

| Random run | Age understated by | What the trace shows |
|---|--:|---|
| `slow` 93000677 | 3.9 s | A gatherer resumed from a pause, and stored a tide again that had been swept. A replica that had been paused too saw that tide appear. |
| `clocks` 91002717 | 3.5 s | The first tides of a term arrived seconds late. A replica then waited as long for the next ones, which were on time. |
| `clocks` 93004679 | 3.4 s | Not traced. |

A fourth was found later: in `clocks` 100010033, eight tides that were cut over four seconds were stored together, and a slow reader took each for new.

| Cure | Outcome |
|---|---|
| Infer the age only from probes that missed | Not built. A replica in step with the tides rarely sends one, so it would need more GETs or would answer `stale` on a healthy system. |
| Compare the tide's clock with the store's | Not built. With every machine's clock behind, all tides would look old and no write would be taken. |
| **Check the estimate against a bound that needs no estimate** | [Built](../crates/log/src/tide_reader/cut_time.rs). A tide that acknowledges a slot was cut after that slot was last seen free, and send times carry that bound forward. |

If the estimate is more than 2.5 s later than the bound, the reader verifies a free slot again, as it does when it starts. That costs no request on a healthy
system. In 20 `faults` runs it happened three times, each after a pause or a takeover. All four seeds pass, and a unit test fails without the check.

## After the redesign

At `93d1c43`, 140,280 random runs (20,040 of each kind, from seed 131000000) had one failure, which the code before the redesign shares.

In `loss` 131018242 the store lost a segment, and its owner stored it again while the gatherer was checking the slot. The check answered only
"lost" or "not lost", so the gatherer sent a seal to a slot that it knew to be filled. That is harmless unless the store loses the segment a second time
before the seal arrives, which it did. Saved writes were lost. The check now has three answers, and only a slot with no evidence of a segment is sealed.
A scenario and the planted bug `seal_refilled` cover it.

With that fix (`3b70dde`), the same 20,040 `loss` runs pass. Of 28,800 new runs of the other kinds, from seed 132000000, two fail. Both also fail without the fix,
and **neither is fixed**. On the code before the redesign these two seeds pass, but a seed takes another course there, so that does not show where they began.

| Run | What the trace shows |
|---|---|
| `restore` 132002232 | **A saved write is lost.** The bucket was rolled back under a paused gatherer, which resumed and continued its own chain. A restarted replica sealed the older end of the log, and began a second chain. Both chains gave out log 5, so a write was saved in a slot that the first chain had swept. `verify` found nothing. Now the scenario `a_swap_of_the_manifest_that_was_checked_before_a_rollback…`; see [the fix](bugs/rollback_loses_later_writes_late.md). |
| `keyed` 132000638 | A keyed write with `if_exists` timed out three times in a row after the faults had ended. 68 writes were sent again at once, to a lone replica with 2,000 bytes of memory that was also the gatherer. No answer was wrong. It was not traced further. |

## After the fixes to clocks, waiting writes and takeovers

At `7464f69`, 1,000 new runs of each of the eight kinds, from seed 500000000, had three failures.

| Run | What the trace shows |
|---|---|
| `keyed-mixed` 500000623 | With no fault, a keyed write waited for 1.1 s, and then saw a delete that was sent after it had arrived. Probably the segment that its token names had been swept, which left the order in doubt. [That cause is fixed](bugs/waiting_write_undoes_later_changes.md). |
| `keyed-mixed` 500000184 | After the store and most machines had been years ahead, a register write lost to an earlier one. The later replica's wall clock stood at 0 and its answers were late, so nothing confirmed its timer, and it stamped with an old time. Fixed: such a replica goes by its timer, for at most 3 s. `clocks` 610000254 was the same. |
| `clocks` 500000579 | With three wrong timers and two wrong dates, a write was stamped 1.3 s ahead. While a wrong date waited to be confirmed, it lifted the limit on the lower bound of the store's clock, and a fast timer raised that bound. Fixed: such dates count only for the time that they, or the wall clock, show to have passed. |

Of 3,000 more runs of `clocks`, from seed 610000000, three failed in another way (610000710, 610001287 and 610002611). The reaper reads no wall clock for its
timestamps, which was taken for one that stands at 0. So a jump of its timer put a delete 3 s ahead. It now stamps by the last tide alone. Each of the three causes has a scenario.

The fix for 500000184 made `clocks` 16 and 630000179 fail, because it trusted a timer that ran twice as fast. That is [fixed too](bugs/lone_fast_timer_stamps_ahead.md).

Earlier commits had two more failures of `clocks`, 3873 and 3958, and about 0.2% of the runs of `partial` failed. Their seeds now take another course, which is no fix.

## After the copy of a tide was stored first

At `273c1d1`, four new runs from seed 800000000 had [one cause](bugs/far_standby_never_swaps_the_manifest.md). One more had [another](bugs/far_standby_misses_each_offer.md). In `partial` 800000609 the gatherer's reads of the logs
are throttled, so it makes an offer only every few seconds. The only standby is in Sydney, and finishes its check of each offer too late to seal the free slot. No answer is wrong.
`restore` 800010271 is open too, and was not traced: a replica that starts as the faults end takes no writes in time.

## After the fixes were merged

At `5cfcc28`, 2,500 new runs of `clocks` and 800 of `keyed`, from seed 900000000, had two failures.

| Run | What the trace shows |
|---|---|
| `clocks` 900000089 | An old copy of a tide [replaced a seal](bugs/damaged_copy_replaces_a_seal.md). Fixed. |
| `clocks` 900001175 | [Fixed later](bugs/wrong_date_frees_fast_timer.md). A tide's clock is 1,353 ms ahead, where 1,000 are allowed. The gatherer's timer runs twice as fast, its wall clock jumps forward, and at that moment it gets a date that is 4 s ahead. By the code, a date that is not yet believed counts as far as the wall clock shows time to have passed. |

`clocks` 700001420 (two writes resolve in the wrong order), 700000986 (the oracle takes a skewed gatherer for a correct one) and 700002563 (`NotReady` just after a takeover) failed near `0c91c40`.
They were never traced. At `5cfcc28` they take another course and pass, which is no fix.

## The open runs of `clocks`

Over 10,000 runs from the seeds 910000000 and 920000000, on several versions of the code, showed two of those three failures again.

| Run | What the trace shows |
|---|---|
| 910004643, like 700000986 | A reaper was the gatherer, and the oracle did not know that it has its compactor's clock. [The oracle was wrong](changed-tests.md#wrong-clocks). |
| 910000969, 910001498 and 910003274, like 700002563 | The check of the order began a second after a handover, at a replica that was still stale. It then kept tides from that replica until it had to refuse writes. [The check was wrong](changed-tests.md#wrong-clocks). |
| 700001420 | **Not reproduced**, neither by these runs nor by 100 seeds of `a_write_by_a_fast_timer_loses_to_a_later_one_at_a_slow_replica_that_gathers`, which follows its description. |
| 910001569 | [Fixed](bugs/clock_step_refuses_writes.md). |
| 910000000, 910004648 and 920001032 | **Open**, and not about clocks as far as traced. No compactor takes over, and a replica gathers only 8 to 10 s after the faults have ended. In the first, two takeovers are needed. |
| 910000572 | **Open**, and not about clocks. An owner deletes a false seal of its retired log, and that request lands twice. In between, its own late segment fills the slot, and the oracle takes that for one that is still needed. |

`a_wrong_date_does_not_let_a_fast_timer_raise_a_timestamp` once failed with a lead of 1,099 ms. It passes 300 seeds, also without these fixes. By the code, a late answer [raised the lower bound](bugs/wrong_date_frees_fast_timer.md)
on the store's clock that far, and timestamps followed it [until `0c91c40`](bugs/lone_fast_timer_stamps_ahead.md).

## After segments overlapped

Of 61,000 runs from seed 1000000000, on the first code with overlap, 56 failed.

| Runs | What the traces show |
|---|---|
| 12 of `restore` and `keyed-mixed` | An age was too low [after the manifest's repair](bugs/age_too_low_after_manifest_repair.md). Fixed. |
| 3 of `loss` | An age was too low after a lost tide, on a store that throttled. Fixed by reporting only an age that is confirmed. |
| 13 of several kinds | Only far replicas were left, behind a seal that had reached only its copy. Fixed. |
| 6 of several kinds | [A slow handover](bugs/slow_handover.md). Shortened. |
| 5 of several kinds | [The oracle was wrong](changed-tests.md#the-oracle-and-overlapping-segments) about carriers. |
| `keyed` 1000005840 | A replica stopped because a seal had been replaced. [Fixed](bugs/healed_copy_replaces_a_seal.md). |
| `loss` 1000001488 and 1000004409 | A carrier behind a seal was lost, and strong reads failed until `repair`. A gatherer no longer seals so early, but the simulator's stray seals still do. |
| `clocks` 1000005572 | Two writes resolved in the wrong order. [Fixed](bugs/announced_step_is_withdrawn.md). |
| The others | **Open.** A half-working gatherer gives way late, or a lone far replica needs over 10 s to take over and start. Two were not traced. |

At `6ae2bc7`, 17,000 runs from seed 1100000000 had 20 failures: 18 missed a deadline for reads or writes, and two one for compaction. In `loss` 1200002864 a strong read missed a write whose segment and carrier were both lost.
That is [a limit](../docs/lost-objects.md#limits), which the oracle failed to excuse, as below.

At `a5cbff8`, 15,500 runs from seed 1300000000 had eight failures.

| Runs | What the traces show |
|---|---|
| `keyed-mixed` 1300000030 | [Fixed](bugs/corrected_wall_clock_stamps_early.md). |
| `loss` 1300001434, and by its faults 1300001280 | A strong read missed a write whose segment and carrier were lost, with nothing behind them. [The oracle was wrong](changed-tests.md#a-lost-carrier-is-no-evidence): it counted the lost carrier as evidence. |
| `loss` 1300001085 | After a lost tide, a replica that had been cut off and paused said 221 ms, and was 1.5 s behind. [Fixed](bugs/one_lost_tide_lowers_age.md). |
| Four of `faults`, `keyed` and `partial` | **Open.** A strong read timed out. |

## Runs that were not normal in time

Of 37,000 runs from seed 1400000000, 21 missed a deadline after the faults had ended. Each open cause has a scenario in
[`late_recovery.rs`](../testing/sim/tests/scenarios/late_recovery.rs) that is expected to fail.

| Runs | What the traces show |
|---|---|
| `faults` 1400001901, `keyed` 1400000351 and 1400004303 | Far replicas [waited twice behind half a seal](bugs/past_throttling_doubles_the_wait.md). Fixed for up to 8 logs. |
| 6 of `faults` and `keyed` | A far replica gathered while LIST failed, and [each search took two rounds of probes](bugs/far_drain_probes_in_two_rounds.md). Fixed. |
| `keyed` 1400001319, `clocks` 1400000961 and 1400001186, `restore` 1400001140 | **Open**, though the second and fourth now take another course, and `faults` 1400000464 fails instead. With a far gatherer a strong read takes about 3 s, and more if it must wait for an earlier drain. Long gaps, failing LISTs or the sealing of dead logs then use up its 5 s. Drains that overlap would cure it, but that changes rule R5, and was not tried. |
| `partial` 1400000017, 1400000922, 1400001183, 1400001387, 1400003616 and 1400004415 | **Open.** A gatherer alone got 503s, and [gave way late](bugs/throttled_gatherer_gives_up_late.md), 13 to 28 s after they began. A strong read fell into the takeover. |
| `partial` 1400002267 and 1400002306 | **Open.** The compactor got 503s for 80% of its reads of snapshot files, and was still merging after two minutes. [The rule for that](bugs/throttled_compactor_keeps_its_epoch.md) counts only 503s for tides and segments. It was not widened: a store may limit the snapshot's prefix for everyone, and each change of compactor discards work. |

## At `cdd43aa`

About 11,000 runs of the eight kinds, from seed 1500000000, had eleven failures. Three were timestamps that ran ahead, which [is fixed](bugs/old_join_request_lowers_timestamps.md).
Five strong reads timed out, two compactions were late, and in `restore` 1500000250 a replica took no writes in time. The first seven were not traced, and look like the open causes above. For the last, see below.

## At `ff48138`

Of the first 5,000 runs from seed 1600000000, two failed. In `keyed-mixed` 1600000197 a live owner had not stored its lost segment again, which [is fixed](bugs/lost_segments_come_back_one_at_a_time.md). In `partial` 1600000129 a compaction was late. That was not traced.

## The last random runs

| Runs | What the traces show |
|---|---|
| `restore` 1500000250, `faults` 1700000226 | **Open.** A lone replica in Sydney starts with no compactor, and with tides 300 ms apart. It takes over after 8.3 s behind half a seal, or after 6.6 s behind three terms, and the drain after its admission uses up the rest of the 10 s. `late_recovery.rs` has a scenario that is expected to fail. To wait less before a takeover would make needless takeovers more likely, and was not tried. |
| `restore` 1710000641 | **Open.** An old manifest was put back 0.9 s after a newer one. A replica had read the manifest within `keep`, and never saw the newer one, so it did not look for the copy (X5). It took over and published, and the others went on from there. Nothing that the old manifest needs can have been swept in that time. With the oracle's two demands for a stop and a repair taken out, the run keeps every other promise. A look before each swap would cure it, but adds a round trip to every takeover, and was not tried. `histories.rs` has a scenario that is expected to fail. |
| `slow` 1720000216 | **Open.** A replica in Sydney took writes 10.1 s after the throttling had ended. It must first check a 404 (R2). For 9 s after its last 503, a tide that arrives replaces that check with a shorter one, which fails if the snapshot already covers the tide. With a snapshot every 300 ms and an idle tide each second, that happened to every check. With a snapshot every 200 ms, 6 of 400 runs of the scenario in `late_recovery.rs` were late, by at most 1.7 s. With the default of 10 s, none of 100 was, on a still smaller store. To let the long check finish would slow recovery on a store that still throttles, and was not tried. |
| `partial` 1720000028 | A digest in Sydney passed the simulator's limit of 120 s. It was not stuck: the snapshot had 255 tiny files in 81 runs, and the replica had 2,000 bytes of memory, so each file took about two round trips. Given more time in a trial, it ended after 140 s, and the run kept every promise. The limit is unchanged, so this seed still fails. |

## At `3065ec9`

63,750 runs from seeds 1740000000 and 1750000000, about 8,000 of each kind, had 27 failures. None showed a wrong read. Only `repair` and `verify` changed later.

| Runs | What is known |
|---|---|
| 20 | A strong read timed out. They were not traced, and look like the open causes above. |
| `restore` 1740000763 and 1740001751, `keyed` 1750003054, `partial` 1750001888 | A replica was not current in time. They were not traced. |
| `partial` 1740001284 and 1750000388 | A compaction was late. They were not traced. |
| `keyed-mixed` 1740001415, also at `05f765e` | The oracle rejected a `remove` that was left out for a concurrent proposed add. Probably that add came before the one that the token covered, in one log. By reading, whatever takes out the first takes out the second too, so no read can differ. The oracle was not changed. |

Two runs of other commits were traced:

| Run | What the trace shows |
|---|---|
| `keyed-mixed` 5597, at `05f765e` | A tide's copy was left with 8 bytes. The sweeper keeps whatever is small enough to be a seal, so it stayed for good. |
| `keyed-mixed` 1730001471 | A slot was falsely sealed, and the next segment was lost and then sealed, while a third landed. That looks like two losses, so the log [needs `repair`](../README.md#known-issues). No write in it had been saved. |

## Azurite on a busy machine

At loads near 100 on 32 cores, the two scenarios on Azurite failed together once, and one of them another time. No tide came for about 5 s, and a request got 503.
Azurite has one thread, and was probably short of CPU, but that is not proven. They passed at loads near 30. The tests were not changed.

## Format 4

34,500 fresh runs were made from seed 2010000000: 3,500 of each kind, and 3,000 of `mirrors`. The first half predates the keeping of an earlier owner's mark. None lost a write or gave a wrong answer, and 29 failed.

| Runs | Failure | Cause |
|--:|---|---|
| 19 | A strong read timed out after the faults, as in `keyed` 2010000065, `restore` 2010000202 and `partial` 2010001974 | Not traced. In the first, the store throttled LIST. That is 5.5 in 10,000, against about 3 before strong reads needed a listing. |
| 5 | A replica was late: `indexes` 2010001353, 2010002815 and 2010003313, `restore` 2010001687, `partial` 2010003158 | Not traced |
| 2 | A merge or a sweep was late: `partial` 2010000816 and 2010001460 | Not traced |
| 3 | The slowest clock was further ahead than the oracle allows: `clocks` 2010001104 and 2010003245, `keyed-mixed` 2010000535 | In each, every clock was ahead, and one replica's was then set to before 1970. It reports 0, which the gatherer takes for a segment of `repair`'s, so its last reading stays. A real process sends nothing with such a clock. |

The search then went on to 10,000 seeds of each of the ten kinds. Of all 100,000 runs, 89 failed, and none by the check for lost writes.

| Runs | Failure | Cause |
|--:|---|---|
| 60 | A strong read timed out after the faults | Not traced |
| 20 | Another deadline was missed | Not traced |
| 6 | The slowest clock was too far ahead: the three above, `clocks` 2010006932 and 2010009118, `keyed-mixed` 2010008185 | Five have a clock before 1970. In the last, every machine's clock and one `Date` were wrong. |
| 2 | A write was stamped ahead of the true time: `clocks` 2010006668 by 599 s, and 2010008488 by 3.5 s | The first had one wrong `Date` on a machine that was 55 s behind. The second had slow answers. |
| 1 | A replica did not show a write: `restore` 2010006980 | It followed a takeover of 8 s. |

One strong read that timed out after the faults has been traced since: `history` 3 with three places. Every compactor was dead, a replica in Sydney gathered, and two dead logs were not yet retired.
A drain then took 2.8 s. The read's request seems to have just missed one, and the next ended after its 5 s. No request for the history was involved.

## At `af7f17c9`

13,500 runs, with seeds from 2030000000: 1,000 of each of 13 kinds, and 500 more of `faults`. 54 failed, and none by the check for lost writes.

| Runs | Failure | Cause |
|--:|---|---|
| 22 | While Sydney's mirror failed, a write took 1.00 to 1.08 s to spread, against 1 s | In the one that was read, that mirror's GETs were delayed by over a second |
| 14 | A strong read timed out after the faults | Not traced |
| 8 | Another deadline was missed | Not traced |
| 6 | A named snapshot was restored without a write | [The oracle was wrong](changed-tests.md#undecided-proposals-in-a-named-snapshot). Five were run again, and pass. `history` 2030000753 was not. |
| 3 | A place's manifest went back: `quorum` 2030000252, 2030000266 and 2030000924 | Probably two garbled downloads, which is fixed. Not traced. |
| 1 | A segment was deleted while it was needed: `quorum` 2030000543 | Its owner took the truncated segment for a seal. That is fixed. |

## 30,000 seeds on 224d25dd

There were 2,000 seeds of each kind from 2060000000 on, and 250 more of `quorum`. Of those 30,250 runs, 80 failed. No check found a lost write, but the first two below may be wrong answers.

| Runs | What happened |
|---|---|
| `history` 2060001628 | A named snapshot had a keyed write that the oracle did not expect. Tide 26 had accepted it. That tide had only its copy then, and counted later. So the oracle may be wrong, but that is not shown. |
| `clocks` 2060000567 | The earlier of two concurrent writes won, 12 s after the clocks were corrected. Not traced. |
| `quorum` 2060001107, `quorum-takeovers` 2060001914 | A replica took a tide for lost, and exited. In the first, one of its two places was destroyed, and two reads of the other were garbled. |
| Dozens of `mirrors` | A write took just over a second to show while a mirror failed. |
| `moves` 2060000037, 2060000197 and 2060000650 | A file still held metadata 6 to 10 s after the writes had stopped. Not traced. |
| `quorum` 2060000167 | A healthy replica refused a write. Not traced. |
| `quorum` 2060000377 and 2060000582 | A replica found a file on its own disk damaged, and gave up its local snapshot. But its reads went on asking for that file, and failed. A replica was gathering. The cause is not found. |
| `quorum` 2060000532 and 2060000572 | A write took over 3 s to show. Both logs end as the gatherer moves to a better home. |
| `quorum` 2060000600 | A strong read timed out. Not traced. |
| The rest | More of the same deadlines, and three quorums in which a replica was late to take writes again |

## 27,500 seeds on `bfa1fc27`

The seeds began at 5109000000: 1,000 of `moves`, and 1,500 or 2,000 of each other kind. 55 runs failed, and none by a lost write or a wrong answer.
To run 10,000 of each kind would take about 47 hours of one core, and was not done.

| Runs | Failure | Cause |
|--:|---|---|
| 14 | A replica was late to take writes, as in `promotion` 5109000146 and 5109000299 | In those two, every replica had restarted, and no compactor ran. |
| 10 | The same in `quorum-losses`, such as 5109000145 | Probably [colliding takeovers](bugs/takeovers_collide_after_a_place_forgot.md) |
| 14 | A strong read or a digest timed out | In the three of `partial` that were read, the gatherer's reads got 503s. The others were not traced. |
| 6 | A file still held metadata, as in `moves` 5109000254 and `quorum` 5109000857 | In three that were read, merges were still going on, at one tiny file for each swap of about 1.5 s. A place was down. |
| 3 | The snapshot still had deleted rows: `conditions` 5109000797, `keyed-mixed` 5109001329 and 5109001375 | Not traced |
| 3 | A false alarm: `promotion` 5109000345 and 5109001791, `moves` 5109000244 | In the first, two downloads in a row were garbled. |
| 3 | A write was late to spread while a mirror failed, as in `mirrors` 5109000682 | Not traced |
| 2 | A row expired late: `clocks` 5109000095 and 5109001301 | Not traced |

## Seed 47 of `quorum`, after the work on speed

US-East is destroyed, London is rolled back, and both compactors die, as does a replica that holds the promise. No write is lost, but no replica is ready 10 s later.
The next replica waits for the silence and for the dead rival, and gathers after 8.6 s. It then reads two dead logs whose segments only Sydney has.
To read the votes sooner in a term that has no tide gained 1.1 s. That was not enough, since one log was still 20 segments behind, so it was taken out again.

**Fixed.** The trace showed three delays. The seed passes only with the last fix, which was not tried alone on it.

| Delay | Fix | Gain |
|---|---|---|
| The wait for a dead rival begins when the votes are first read, which was 2.2 s into the silence. | In a term that has no tide, they are read after half that time. | About 1 s |
| A replica read the logs only once its term was chosen, although only one has the promise. | It reads them beside its seals, as a compactor does. | The first GET comes 1.7 s sooner. |
| London had lost the backlog, but the segments named it. Its false 404 made the backlog seem new, so that was read at the pace of its writing. | A reader whose first segment comes from elsewhere asks all places until the log's end. | 40 such segments took 3.2 to 3.8 s, and take 0.7 to 0.8 s, in six seeds. |

The tests are `a_term_without_a_tide_is_suspected_sooner`, `a_replica_that_has_the_promise_reads_the_logs…` and `a_backlog_that_the_gatherers_place_has_lost…`.
The replica still gathers only after 8.3 s, so little time is to spare. The wait for the rival takes 3.1 s of that, and the fence 1.1 s.

## 9,500 seeds on `e10bc63e`

These were 500 seeds of each of the 19 kinds, from 7110000000. 48 runs failed, and 37 of those had a quorum's own kind. None showed a lost write or a wrong row. 10,000 of each kind were not run.
In `quorum`, `quorum-takeovers` and `quorum-losses`, 28 of 1,500 failed, against 42 with the same seeds on `290b88bb`.

A run ends at its first violation, so one that misses a deadline never compares its rows. We therefore replayed all 48 with 60 s to converge. Nineteen then passed every check, and the others failed as before.

| Runs | Failure | With 60 s |
|--:|---|---|
| 11 | A replica took no writes after 10 s, as in `quorum` 7110000282 | Passes |
| 9 | A replica was late to take writes, or refused one, as in `quorum-losses` 7110000174 | Another deadline, so the same |
| 6 | A strong read timed out | Five pass. `partial` 7110000000 does not. |
| 2 | A write did not show after 10 s: `promotion` 7110000472 and `quorum-takeovers` 7110000408 | Passes, so both were late and not lost |
| 11 | A file still held metadata or deleted rows, or a dead log was still live, as in `moves` 7110000065 | The same |
| 4 | A false alarm named a segment, as in `quorum-losses` 7110000180 | The same. In the two that were read, one place had lost that segment while another failed. |
| 2 | A write took 1.01 and 1.03 s to spread while a mirror failed | The same |
| 1 | A watch was out of date: `dashboards` 7110000069, also on `290b88bb` | Passes. Six watches were reset only 38 to 62 s after their replica's restart. Not traced. |
| 1 | A resent write was still refused, since its row may have been deleted: `promotion` 7110000241 | The same. This is the price of [refusing in doubt](delayed-writes.md). |
| 1 | A random number was drawn from an empty range: `quorum-losses` 7110000130 | The same. Not traced; the engine has no such draw, and the simulator has many. |
