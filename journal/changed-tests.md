# Fault tests that were changed

When a fault test fails, the system is presumed wrong. Where the test was wrong instead, its
replacement has to be as strict, and a second reader, who wrote neither, has to agree. Each change
below was held against [the promises](../docs/promises.md) and [the API](../docs/api.md).

| Test | Was the test wrong? | As strict as it should be? |
|---|---|---|
| The watcher's hang-ups, `a2405c3` and `86df613` | Yes | Yes |
| The damaged join, `36227ad` | Yes | Yes |
| The failover client, `802d838` | Yes | Yes |
| A write whose client has hung up | Yes | Yes, and it now also shows that it reached the check |
| The simulator's digest | Yes | **No.** It has been tightened. |
| The simulator's time for tidying | Yes | **No.** It has been tightened. |
| The simulator's thaw | Yes | Yes |
| The silent log, `b2c6c32` | Yes, but it also showed a fault in the system | **No.** It has been tightened. |
| The page of large rows, `b2c6c32` | Yes | **No.** It has been tightened. |
| The damaged tide, `b2c6c32` | Yes | Yes, and it now runs at the default gap again too |
| The audit's recorder, `8c952f8` | Yes | Yes |

## When repair, export and `_expires` changed their documented behaviour

| Test | Change | Reason |
|---|---|---|
| Admin: a log is retired at a bad segment | The segment is cut to the size of a seal, and the next does not acknowledge it. The assertions are the same. | Only such an object still retires a log. |
| Admin: a log with a corrupt and a lost segment | Two tests. One demands that only the bad segments are lost. The other has a gap long enough to retire the log, and demands its true end as before. | `repair` keeps the writes behind a corrupt segment. |
| Admin, live: strong reads work after a repair | The write behind the bad segment must appear, and the log need not be retired at once. | The same. |
| Story: repair gets past a bad segment | The write behind the bad segment must appear. It is then deleted, since the checker's history does not have it. | The same. |
| Operator: a damaged file | `export --skip-corrupt` must fail, and print the same rows. | An incomplete export is an error. |
| API: a compactor deletes due rows; `deadline.rs` | A string in `_expires` must be refused, where it had to be ignored. 1.5, -1 and 1e400 are no deadlines. | Such values are `invalid`. |
| Keyed storms: `any_deadline` | A deadline is at least 10^9. Before the first tide it was near 0. | The same. Both are long past, and the dice are drawn as before. |

## Stories on real processes

**The watcher** hung up after at most 100 events, and so demanded that a resume get ahead within any
100. The promise is that a resume misses nothing. It now counts only from the first event with a new
id. An id also changes with the session inside it, so the watcher still hangs up in mid-batch, which
is where a change could be lost. Its copy must still equal the table within 10 s, with no reset in
calm weather. The failure did show a real weakness: a client that never takes a whole batch never
gets ahead. That breaks no promise, and the API's page now says it.

The second commit has it hang up after at most 20 events, because the story's demand for more than
three resumes was not met. That changes the workload, but towards more faults, and the demand stayed.

**The damaged join** belonged to a replica that was already admitted. Its owner deletes such a join,
so `verify` was rightly silent about an object that was gone. The story now freezes joiner and
gatherer before the admission. `verify` must still name all three objects, and the bad join is now
one that a gatherer has to read, which is harder.

**The failover client** sent a write down an idle connection to the process that it had just killed.
No server was there to answer, and a broken connection is *unknown* by definition. It now connects
afresh, as soon as before and with the same deadlines, and an unknown outcome still fails it. Every
other session still reuses its connections.

**A write whose client has hung up.** The test waits until the abandoned connections are gone, by
waiting for the count that it saw at the start, since the harness keeps a connection of its own. That
wait is not the assertion. Connections are accepted in order and each look at the count is a new one,
so no look can overtake the abandoned writes. A later write is then saved in the same log, and a
strong scan must show that one alone. The first version was never committed, so the test was judged
as it stands. It could have passed without a single write reaching the check, and now demands that
`tidemark_abandoned_writes_total` has risen.

## The simulator

**The digest** had 5 s, which nothing promises: it reads every file in turn, and 200-byte files make
dozens. Convergence is judged as strictly as before, by a read of every row at the same instant and
within the same 5 s. But the digest then got two minutes even for a single file, which would have
hidden one that hung for a minute. It now has the original 5 s, and a second for each file.

**Tidying** had a flat minute. Nothing promises a time, and with a block per round trip a merge's
time does follow the number of files. But the 2 s for each file were granted outright, so a compactor
that stood still for that long would have passed. They were also granted to the sweeping afterwards,
which deletes in bulk. Now sweeping has its original limit. Merging goes beyond that limit only while
the manifest's files change at least every 15 s, and for no longer than before.

**The thaw.** A freeze that lay in wait went off after everything was supposed to be healed, and
nothing ever ended it. Convergence is promised once faults stop, so this was a fault outside the
storm. Only a freeze that has not begun is called off. In a storm the same freezes happen as before,
since each has gone off or been given up before its own thaw.

With the tighter limits, seeds 0 to 6,999 all passed at their first run, so no weakness was found
behind the looser ones.

## When the tide gap went from 50 to 70 ms

The near push gap went from 110 to 100 ms at the same time, and three tests failed.

**The silent log** had its 60 to 70 s written as 1,200 to 1,400 tides. It failed at tide 871, which
is 61 s, so the test was wrong. But its replacement no longer tried a gap of 50 ms, and there the
system had become wrong. A new gatherer judges how long a floor has stood still by counting tides,
and took each for the default gap even when `--tide-gap` was shorter. At 50 ms it sealed a silent log
after 45 s instead of 60. That loses no write, but the replica has to join again too soon. The
gatherer now counts with its own gap if that is shorter, and the test demands 60 to 70 s at 70, 50
and 20 ms. A gatherer still cannot know that the one before it had a shorter gap than its own.

**The page of large rows** saved 37 rows of 4 MB back to back, and one was refused as overloaded.
That happens when the far replica wins the race to gather, as it did in 1 run of 40. A write then
takes over 800 ms to come back in a tide, and a ninth is sent before the first has. The refusal is
documented, so the test was wrong. But the replacement waited for a tide after every row, while the
original's page ended among writes that no tide covered yet. It passed with a scan that left out the
replica's own writes altogether. It now waits only before each eight rows, and fails with that scan.
The test of a request for gigabytes, which had got the same wait by sharing a function, is as it was.

**The damaged tide** raised no alarm in one run of twelve, because nobody read the damaged bytes.
In the trace of seed 1, Sydney is cut off at 5.000 s and tide 55 is stored at 5.124 s. A request that
Sydney had already sent reads it whole at 5.137 s, and the last read by anyone is at 5.148 s. It is
damaged at 5.400 s, and the next request to name it is the sweep's DELETE. Fixing the gap at 50 ms
kept the story exactly as it was, but left the default untried. It now runs at both gaps, with the
same seeds and limits, and damages the first tide that is stored after such requests have landed.

## The audit's recorder

In seed 19 of [the audit](audit.md#the-check-that-failed), four refusals by a cut-off replica were timed
at 1.00 to 1.06 s, against a limit of 1 s. The change turns Python's garbage collector off in the
process that runs a storm.

**The test was wrong: it charged its own pause to the replica.** Seven times in that storm, no thread
of the recorder began or ended a call, to any replica, for 0.1 s or more:

| Seconds into the storm | 16 | 27 | 37 | 50 | 60 | 73 | 86 |
|---|---|---|---|---|---|---|---|
| Entries recorded by then | 6,701 | 11,939 | 15,570 | 21,225 | 25,007 | 30,048 | 35,730 |
| Pause, in seconds | 0.10 | 0.19 | 0.25 | 0.33 | 0.42 | 0.42 | 0.65 |

The pauses come about every 5,000 entries and last 14 to 18 µs for each entry so far. That is a
collector walking the record. No replica can stop the calls to all the others, and the machine was
running, since another replica wrote to its log in the middle of the last pause. All four calls span
that pause, and took at most 0.42 s without it. So does a fifth, of 1.31 s, which was not judged
because it ended after the cut. The record cannot show when the replica really answered.

**It is as strict.** No limit, wait, workload or seed has changed, and no time is taken off a call. The
old record, judged again by the changed audit, still fails four times. The line is in the right place,
since each storm records in a process of its own. The load is no lighter: the same seeds made 69,279
writes instead of 67,725. What is gone is the burst of calls after each pause, which nobody had designed.
The price is memory, about 0.7 GB for such a storm, as the collector stays off while it is judged.

The seeds were then run once, at `cc1eb6c`, and passed. The longest pause of this kind was 0.03 s, and
the slowest refusal took 0.27 s. The machine was also less busy, so the verdict rests on the old record,
and the new run only agrees with it.

## Two tests of the probe schedule

Neither test was wrong. Both have their old limits again and failed with them, and
[the estimator was corrected](probe-estimator.md#two-tests-that-the-estimator-failed).

**An uneven log.** `3da52c5` raised the limit on the p90 of the wait from 110 to 130 ms because the test
failed, and did not list that here. The limit is 110 again, with the same path and seed.

**A probe that was held up** may again make the next one at most 4 ms earlier. Its weaker replacement allowed
anything after the last miss, and is gone. The test runs after one earlier entry, as the original did, and
after two, as the replacement did. It is harder than the original in one way: that one told the schedule how
long the probe had been held up, and this one does not.

## Version two

A reader who wrote none of the changes compared every test, oracle and checker of `d10981a` with its
successor, and read the history of the new ones. A new test that was loosened before its first commit
can be judged only by its journal. Of version one's planted bugs, all 49 were run again, and each is caught.

### Weakened

| Test | Change | Verdict |
|---|---|---|
| Schedule: a probe that was held up | Deleted with the old estimator. | **Weakened, and the system fails the old test.** Such a probe makes the next one 10 ms earlier, where 4 ms were allowed. That can cost a round trip, and breaks no promise. [Restored since](#two-tests-of-the-probe-schedule). |
| The planted bugs | `retire_unsealed` no longer compiled, so none could run. `--check` only matches text, and passed. | Mended. |
| Story: a clock a year ahead, and a takeover | None, but a replica now ignores such a clock. The story no longer caught `no_clock_in_manifest`. | Restored by a second story, with a clock 50 s ahead. It catches the bug. |
| Oracle: a write has seen only tides from before its stamp was due | Skipped for keyed writes. | Restored, with the deadline of the last copy. 600 `keyed` and 200 `keyed-mixed` storms pass. |
| Torture: a healed replica saves within 10 s | A keyed write counted, although another replica may have saved it. | Restored: only writes without a key count. One keyed torture of 45 s passes. |
| Audit: errors are as documented | 410, 422 and `replayed` were accepted without a key, and 409 for a read. | Restored, with a forgery. The check holds in a plain and a keyed storm. |
| Python: a change that cannot be read is a reset | Replaced, since a deep value can now be read. The reset was left untested. | Restored, with a server that sends broken JSON. |
| Benchmark: length of the summary | 1,800 to 2,000 characters, and a `RESULT` line. | Restored to 1,800 without that line. The longest has 1,546. |
| Schedule: requests of a near reader | 103% to 120% of the entries. | Tightened to 113%. The rest is [one HEAD in eight slots](probe-estimator.md). |
| Story: cold reads under throttling (new) | Allows 5% of GETs to be throttled. | Looser than [the target of 3%](fetch-limits.md), which the system misses: its six runs have 2.7 to 4.0%. Left as it is. |
| Oracle: `invalid` for a keyed write (new) | Always accepted, since a replica that is far behind takes a key to be from the future. | Looser than needed. Left: every key must still get a final answer once faults end. |

That keyed storm of the audit failed another check. Twice, copies of one write on *two* replicas both got
the same answer in log 0 without `replayed`. Each write counted once. [The audit](audit.md#what-was-found)
had seen this for two copies on one replica. The check was left alone. After
[the fix](keyed-writes.md#which-copy-was-first), the same seed was run once and passed.

### Justified by a documented change

Those marked * follow a limit that was written into the documents after a test had failed.

| Test | Change | Verdict |
|---|---|---|
| Simulator: strong reads behind a hole * | May miss that log's writes while the segment is missing. | In the promises. Only after an injected loss. The audit allows 10 s, which no document states. |
| Simulator: order of writes * | 100 ms during faults became 1.5 s after them. | Clocks may differ by 1 s. But this missed a real fault, which [the audit found](clock.md#correct-clocks-were-given-up-too). |
| Simulator: which objects are lost * | A tide or a manifest only once a copy shows it, and no slot that a rival still wants. | [Listed](simulating-losses.md#what-it-cannot-draw-and-what-no-rule-prevents) as not covered. |
| Audit: silent sockets * | At limits up to 32, the answer is due after 1.5 s, not 0.5 s. | In the API's page. Limits of 33 and 128 keep 0.5 s. |
| Oracle: an empty segment, a restored manifest, `Healed` | Accepted. | Only after an injected loss. An emptied segment must be reported, and the cluster must converge. |
| Two tests of `repair` | Expect `Truncate`, where nothing could be done. | A new remedy, in the runbook. The first also demands a complete export. The second only plans it. |
| Client failover, in Rust and Python | Saved once, in place of `unknown`. | P7, and stricter. `unknown` has its own test. |
| Checkers of the benchmark, torture and audit | A write in log 0 has no place in its replica's log, and may be seen there before a version shows it. Each copy is judged. | P7. Writes without a key are judged as before among themselves, and still probe cut-off replicas. |
| Keyed torture | Waits out `remember`, and allows 410. | Receipts must stay that long, and 410 is allowed only for a call of that age. |
| Benchmark's last reads; the simulator's probes after a rollback | Wait out 429 for a limited time. | 429 is documented. Every row must still be read, and be right. |
| Cadence | Guard 9 to 5 ms, near gap 105 to 115 ms. | They follow tuned constants, and their ranges are as narrow. |
| Recipes `joins_never_swept` and `sweep_any_epoch` | Each now disables two defences. | The system has gained the second. They fail 47 and 8 storms of 150, and did 38 and 5. |
| Format fixtures; the budget's overdraft | Format 2 replaces format 1. The overdraft is gone. | Version one's manifest must be refused with advice. The memory of answers has new tests. |

### As strict as before

| Test | Change | Verdict |
|---|---|---|
| Oracle: proposals, log 0, the reaper | Convergence does not wait for the reaper's deletes. | Each such delete must have been due, and reads are judged with it. |
| Simulator: `answer_memory` | 1 MiB, and a client drops answers that it abandoned. | Unfinished calls still stay in the socket. |
| The store's statistics and `tail` | More fields. The limiter's test has moved. | Exact as before. `partition.rs` shows that reads and writes have separate limits. |
| `Stage::pipelined` | One test sets it. | A crash can leave a gap only behind a pipelined write. Other gaps are now damage. |
| Folding history and rig | A row may continue in the next file. | Only if that file says so. Chunks are checked too. |
| Conformance and policies | `for_database` | The same rules and keys. |
| The races' `fetch_limiter` | Ported to the new limiter. | The same turns and schedules, and the limit cannot rise. |
| A watch leaves a cut-off replica (new) | Waits 1 s before the write. | The deadline is the same, and the Python test does not wait. |
| Other schedule tests; other recipes | Ported. | The limits on waits are equal or tighter. `restamp` fails 8 storms and `if_exists_then_stamp` 7. |

## Silent sockets and the data folder

| Test | Change | Reason |
|---|---|---|
| Audit: silent sockets | The check of `6868889` is back: an answer after 0.5 s at a limit of 16, and now at once too, at four limits. The check that a silent socket stays open for a second is replaced by one of exactly which sockets are closed. | The first check was right, and [the server is fixed](hostile-clients.md#silent-connections). |
| The unit tests of `slots.rs` | Ported to one pool. A newcomer to a full server is refused at `confirm`, not at `take`. The flood also runs at limits of 1 and 16. | The same fix. |
| The store's test of its lock | Expects ``another `tidemark store` `` in the message. | Every role now has the same message. |

## When the main path stopped needing LIST

| Test | Change | Reason |
|---|---|---|
| Oracle: a log that is sealed at a hole | It was a violation if a later segment attested the slot when the seal *landed*. Now it is one if that was so at any time when the sealer was told that the slot is free. | In one storm a seal lost its slot to the segment, the segment was lost, and the seal's hedged request then landed, 8 ms after the next segment. Its sender had never seen the hole. `seal_holes` is the planted bug for this check. |
| Oracle: what `verify` must name | Not a segment that no tide lists, that no segment acknowledges, and whose log's seal is gone. The evidence must be there before and after `verify` runs. | The tide that retires a log does not say where it ended, and the owner then deletes the seal. Nothing in the bucket shows that such a segment existed. A tide has its writes. |
| Oracle: which seals of the tides may be lost | Any that leads to a tide, unless its own copy was lost. Before, the next tide's copy had to be there. | The evidence is now the seal's copy. A seal whose copy was never stored may be drawn, and must be overcome. |
| `a_late_tide_in_the_slot_of_a_lost_seal_is_not_continued` | A follower must halt, where `examine_free_slot` had to fail. The seal has a copy. | The check has moved to a task of the follower. |
| Storms | One more fault of the bucket, and an outage of LIST and DELETE during convergence. | New. Every seed draws another storm than before. |
| `a_bad_tide_is_never_skipped` | Each kind of damage has a cluster of its own. Every check is the same. | The tide is now put back during the first round, and the compactor folds it. Nobody read it in the second round, so there was no alarm. |
| Recipe `ignore_copies` | Replaced by `ignore_later_tides`. | Its line is gone. |

## Seeing a proposal only through its tide

The rules are in [the journal of keyed writes](keyed-writes.md#who-has-seen-a-proposal).

| Test | Change | Reason |
|---|---|---|
| Oracle: what a write has seen | No longer the earlier proposals of its log. `if_exists` is judged on that past, once. Equal timestamps are ordered by dot. | The oracle shared the system's mistake, and contradicted the promises. A proposal and a later write of its log are now concurrent, and may tie. |
| Oracle: new checks | At most one answer lacks `replayed`. A strong write, and a recorded `no_such_row`, have seen all that was saved before. That row was really missing. | New rules. |
| Storms with keys: the workload | A tenth of the writes have `pull=strong`, and a tenth `pull=none`. This shifts every such storm. | New rules. Storms without keys draw as before. |
| The laws of the join | Half of the histories have proposals. There are 6,000 cases in place of 3,000, so as many as before have none. | New rules. |
| The torture's checker | No longer allows that a write has seen a keyed one which a version with that write lacks. | The exception described the mistake. |
| The gatherer's test of its memory | A proposal is dropped for want of memory, and no longer after 64 tides. | The limit was the defect. |
| Recipe `if_exists_ignores` | Replaced by `only_adds_move` and `only_deletes_move`. | The wait that it disabled is gone. |
| Recipe `same_tide` | Also ignores the tide's ordinary writes. | The gatherer now keeps both in one map. |
| The index of a set's adds; the fixture `v2-keyed-segment` | Have proposed adds; have a receipt with a dot. | The format has changed. |

## The clock without a vote

| Test | Change | Reason |
|---|---|---|
| `clocks` storms, and their test's name | Any machines are wrong, or the store, or both, by 4 s to 100 years and changing. In half, rows expire. Before the final check of order, the store and one replica are corrected. That check is left out only if both were wrong and a timestamp is still ahead of the database's clock. | They made only a minority wrong, which hid the loss of rows. With a correct store and a wrong minority, the same is demanded as before, and the oracle now checks more. |
| Oracle: a row that must be gone before the bucket is compact | Due by the tides' clock and by the true time. | After a jump, a row that is not truly due must stay. |
| Unit tests of `MajorityClock` and `StampClock` | Removed with their rules. | `store/date.rs` has new ones, and there are eight new stories about clocks. |
| Recipes `trust_wall_clock` and `clock_goes_back` | Ported. The first is now tried on `clocks` storms, with nine new ones. | The code has changed. |
| Format fixtures | The header has no `clock_is_ahead`. | The field is gone. |

## HTTP/2 and keyed load

| Test | Change | Reason |
|---|---|---|
| The Rust client's lost answer, unknown write, and token that is never reached | They set `Options::http1`. | Their hand-written servers speak HTTP/1.1, and the client's default is now HTTP/2. |
| The benchmark's tests | Their flags are the same, but their writes now have keys, are sent again, and go over HTTP/2. | Those are the new defaults. |
| The load's `many_requests_share_few_connections` | It sends whole requests instead of single bytes. | The pool now encodes them. |
| A write whose client has hung up | The API tests' connection calls `shutdown` when it is dropped. The assertions and timing are the same. | It saved an abandoned write in 3 of 72 runs beside other tests, and in 1 of 78 with the program of `942d316`, but in none of 48 alone. The likely cause is that a process which another test is starting has copies of all sockets until its `exec`, so closing one sends no FIN yet. That was inferred and not observed. With `shutdown`, none of 73 runs beside other tests failed. |

## A second reading of the changes since `942d316`

A reader who wrote none of them compared every test, oracle, checker and recipe of `942d316` with its
successor at `f62e712`, mostly by reading. The planted bugs were not run. This covers these sections
above: repair, export and `_expires`; the probe schedule; silent sockets; LIST; proposals; the clock; HTTP/2.

### Relaxed further than needed, and tightened

| Check | Was the old one wrong? | What was tightened |
|---|---|---|
| Oracle: a log that is sealed at a hole | Yes. Any request may land late, and a sealer cannot act on what is stored after its last look. | A sealer that never looked at the slot was excused too. It is again judged by what the bucket shows when its seal lands. |
| Oracle: what `verify` must name | Yes, for a segment whose only evidence is a seal that its owner deletes. | The evidence had to be there after `verify` for every kind of object. A lost tide was thus excused whenever the newest tide's copy was on its way. That now applies to segments only. |
| `clocks` storms: the final order, after seed 901999 | Yes. It looked for a timestamp that is ahead before each replica had shown its own. The cases of `942d316` are never left out. | A lead of 1 ms was enough to leave the check out. A lead of up to 60 s is now waited for, and the order is then checked. |

With these, each run once on `0afad4f`: `clocks` 0..1200 and `keyed-mixed` 0..600 pass. Of `loss` 0..2000,
seed 1542 fails, and does so without them too. A lost segment's only evidence is the next segment, and both of
`verify`'s reads of that are garbled. `verify` calls that one corrupt, and does not name the lost one. The
check was left as it is.

### Limits that the changes accept

- **A delayed seal.** If a seal lands late in a slot whose segment was lost before any gatherer had read it, the
  log ends there, although later segments show the hole. Nobody looks for them after reading a seal. The oracle
  still demands an alarm from a live owner. The page on lost objects said less, and now says this.
- **The order of registers after the store and a machine were both ahead.** One timestamp from that time is
  enough, even that of a refused write, and even if the database's clock has not jumped. The promises now mention it.
- **`a_late_tide_in_the_slot_of_a_lost_seal_is_not_continued` is weaker.** It showed that nobody takes over after
  the false tide. It now shows that a follower halts within a second, if LIST works. A takeover no longer waits
  for that check, because it may need only GET and PUT. The page on lost objects lists the fork as a limit.

### Sound

| Test | Verdict |
|---|---|
| Oracle: which seals of the tides may be lost | Stricter. More seals are lost, and `verify` must name them. |
| Schedule: a probe that was held up | The limit is that of `d10981a`, 4 ms, and the schedule is told less. |
| Schedule: an uneven log | It dates from `87b8aae`. Its limit, path and seed are those from before `3da52c5`. |
| Audit: silent sockets | It dates from `6868889`, whose case is one of the eight now tried. The check of eviction follows the API's page exactly. The second of protection is now promised only without tokens, where a unit test covers it. |
| The repair tests, and the story | The behaviour was changed on purpose. They demand more rows than before, and the retiring of a log and its true end are still tested. |
| `export --skip-corrupt`; `_expires`; `any_deadline` | Changed on purpose. The draws are the same, and only deadlines before 2001 move. |
| The keyed oracle; the laws; the torture's checker | Stricter. The second check of `if_exists` went with the rule that a later write sees a proposal, and a failed `if_exists` is now checked as well. |
| Oracle: a row that must be gone | Right. It differs only while the database's clock is ahead, when the row must stay. |
| `a_bad_tide_is_never_skipped` | Both kinds of damage meet the same checks, and recovery is now checked after each. |
| The gatherer's memory; `slots.rs`; the store's lock; fixtures; the recipes | Ported, or replaced with their rules. |
| A write whose client has hung up, with `shutdown` | The assertions are the same, and the promise is about a hang-up that reaches the server. The cause of the failures is still only inferred. |
| The Rust client's three tests with `Options::http1` | As strict for HTTP/1.1. They do not try the default, HTTP/2. |

### Changes that were not listed

| Test | Change | Verdict |
|---|---|---|
| The two unit tests of `grace.rs`; recipe `waits_never_grow` | Removed or rewritten with their rule. | Sound. Five stories in `takeovers.rs` and four recipes replace them. |
| The index of a set's adds | Log 0 is no longer drawn. | Sound. It is the gatherer's, and the proposed adds use it. |
| The benchmark's checker | A write whose copies went to several replicas may be from any. | Needed for resends. Other writes are judged as before. |

## Lost seals and a lost manifest

| Test | Change | Reason |
|---|---|---|
| Oracle: a log's seal that may stay | Also one that is stored again after it was lost, if its owner listed the log while it was lost. | The owner found nothing to delete. A late copy after the owner's delete was already allowed. `loss` 10002058 and 10006833. |
| Oracle: what `verify` must name | While the manifest is lost, only that. If more is lost too, the manifest is then put back, and `verify` must name the rest. | Without a manifest, `verify` cannot know what is needed. A segment that was lost behind a free slot became needed only after the storm had drawn the next loss. `loss` 10015199. |

## Short tide gaps, and windows that shrink

| Test | Change | Reason |
|---|---|---|
| Four tests of pushing in step, and one of the waits in a tide | Deleted. One new test covers the beat. | The rule has gone. |
| A tide that is rebuilt byte for byte | Has an awaited home, where it had waits. | It needs some extension to rebuild. |
| Pool: a burst leaves only the spares behind | Still allows three times the connections that a quiet class keeps, which are now 15 and were 4. Demands that 12 requests find a connection, where it demanded 2. | A quiet process now stays ready for the load. |
| Pool: warm-ups are a small share | 8%, where it was 3%. | The budget was raised. |
| Pool: spare connections are warmed up | The server delays the whole answer, and not only its body. | The pool now goes by the round trip. |

## The queue for answer memory

| Test | Change | Reason |
|---|---|---|
| `a_waiting_request_gets_what_another_gives_back` | It asserted that a reservation cannot grow while a request waits. It now asserts that it can, and that a new request cannot overtake the one that waits. | The old rule made every running read start again whenever there was a queue. See `answer-memory.md`. |

## One decision while the store throttles

| Test | Change | Reason |
|---|---|---|
| The three tests of the model fleet in `limiter/tests.rs` | Removed with `rate.rs`. `gather/throttling/tests.rs` has a model of the new rule, with the same limit of 3% throttled. Its tides follow the gap, it leaves out the first 8 s and not 2 s, and it demands 3,000 fetches a second and not 2,200. | The rule has moved to the gatherer, and waits out a blip on purpose. |
| `a_lasting_limit_of_the_store_is_tested_more_and_more_rarely` | Removed. | It demanded the hold of three minutes, which was the defect. |
| `cold_reads_leave_room_for_tides_when_the_store_throttles` | Its keys now come from a function that other stories share. No limit, timing or seed has changed. | |
| `cold_reads_leave_room_for_tides_when_the_store_throttles` | Its rows are now made by two functions that other stories share. No limit, timing or seed has changed. | |

## One guard against a storm of connections

| Test | Change | Reason |
|---|---|---|
| `a_slow_store_gets_few_connections_until_it_recovers`, `a_queue_that_built_up_during_an_outage_clears` | They run with the limit for a process without the pool, and allow 256 fetches in flight in place of 16. The limits on time are the same. The first is renamed. | The adaptation down to 16 has gone. With the pool, `store/http` has the tests of a slow store. |
| `races/tests/fetch_limiter.rs` | Passes its limit of 24 to each fetch, and no longer to the limiter. | The signature has changed. |

## The last failing storms

| Test | Change | Reason |
|---|---|---|
| The time in which the bucket must become compact | The 2 s for each file now go by the number of files once the waiting tides are folded, and not by the number at the start. The time still runs from the start, and that fold must come within the basic limit. | With no compactor until then, the manifest did not yet have the files that the time is meant for. The limit is longer if the fold adds files, and shorter if merges have removed some. `loss` 10007004. |
| Story: a late copy confirms a missing row while it waits for its home | 50 seeds, where it had 6. | Seed 24 failed before an awaited home's answer caused a tide. |

## A third reading

A reader who wrote none of them compared every test, oracle and checker of `f62e712` with its successor at
`1e3e45c`. This covers the sections from "Lost seals and a lost manifest" to "The last failing storms".

### Weaker, and the system fails the old limit

None of these breaks a promise. In none was the old test wrong: the behaviour was changed.

| Test | What the system now does | What is now demanded |
|---|---|---|
| Throttling: a fleet that backed off too far recovers without swinging | **It swings.** The old test allowed 4% throttled from 6 s on. The new one began at 20 s, which was not listed. The limit on fetches ends at 13 s, and 75%, 49%, 28% and 16% are throttled in the seconds from 14 to 17. Over the old span it is 15%. | Under 3% from 6 to 13 s and from 18 s on, and the fetches from 12 s on, as before. The test is renamed. |
| Throttling: a fleet shares a partition | From 2 to 8 s, 38 to 74% are throttled, where 3% were allowed. The gatherer waits 2.2 s on purpose. | Under 3% from 5 to 11 s, so that the start is checked by itself again. |
| A slow store gets few connections | With the pool, and 200 requests a second, 332 are open before the pool calls the store silent. It then adds up to 12 a second until each request has one. The old limit was 16 in flight. Only a single burst was tested for the pool. | A new test of the pool has those bounds. The limiter's two limits on time apply with the pool too. |

The model of throttling also averaged the share over time, which gives less weight to the steps with most requests.
It counts requests again. The model lacks the replica's own refusals after a 503, so the swing was also tried in the simulator,
with three replicas and a limit that rose from 90 to 250 GETs a second at 5 s. In all six seeds the throttling returned at 14 s,
for 1 to 5 s, with 77 to 99 throttled GETs in the first. It was not fixed. Keeping the limit for longer would break the other demand,
that it ends within 10 s of a shortage.

### Relaxed further than needed, and tightened

| Check | Was the old one wrong? | What was tightened |
|---|---|---|
| Oracle: a log's seal that may stay | Yes | Any listing by the owner while the seal was lost excused it for ever. Now only the last listing counts. |
| Oracle: what `verify` must name without a manifest | Yes | Putting the manifest back also spared `repair` the two losses together. It is now lost again before the repair, and a new story takes that path. |
| Story: a new replica does not wait for the deletion of an earlier join (not listed) | Yes. A replica with a copy on disk waits up to 1 s for a listing. | It had also lost two of its three kinds of outage, and its final checks. They are back, and so is the restart with a copy, which gets that second more. |
| The two tests of the CPU probe (removed, not listed) | Their subject has gone. | Their successors lacked the busy machine and the freeze of 60 s, and gave relief 3 s. Those cases are back, and refusals must end in 1.5 s. The old rule took two probes. If requests keep arriving throughout a stall of 8 s or more, a few are now refused. |

With the tighter oracles, `loss` 0..3000 was run once. Seed 1583 fails, and does so without them too. A file is lost just
before a manifest drops it, that manifest's copy is not stored, and the manifest is lost. The newest copy names the lost
file, so `repair` refuses. The storm means to draw one loss at a time, and here drew two. The check was left as it is.

### Sound

| Test | Verdict |
|---|---|
| The time in which the bucket must become compact | The fold has a limit of its own, and merges must still make progress every 15 s. |
| Pushing in step; the waits in a tide; the hold after a relapse | Removed with their rules. |
| Pool: spares after a burst; the share of warm-ups | They follow constants that were raised on purpose. The ranges are as narrow: up to 42 of the 45 connections are used. |
| Pool: warm-ups by the round trip; the widest connection (not listed) | The same assertions. That connection is now one that was just used, and a new test covers one that was not. |
| The queue for answer memory | The old assertion was the defect. A new request still cannot overtake, and the waiting one must still be served. |
| `lost_answers` (moved, not listed) | Stricter. Every old case runs over both versions of HTTP, and the replica must have answered. The test of a token that is never reached still uses HTTP/1.1 only. |
| Tides in columns; the rebuilt tide; the races' limiter; the cold reads' story | Ported with the same assertions. Hostile input now reaches the columns too. |
| A late copy confirms a missing row | Stricter: more seeds. |
| The benchmark's kept store (not listed) | Its folder has a new name. |

### Two stories that did not establish their premises

Neither showed a defect. The reader made these two changes, as well as the tightenings above.

| Story | Failed, of 2,000 seeds | Cause, in the two traces that were read | Change |
|---|--:|---|---|
| A copy behind a seal is not told that it was first | 28 | A tide retired the log before the other copy was decided. With no receipt, the copy was rightly refused. | The log is sealed once the other copy is answered. The assertions are the same. A second story keeps the race, and allows a refusal only in that order of tides. Both fail if such a copy is told that it was first. |
| An owner whose last segment was lost while it was frozen | 12 | A hedged PUT stored the segment again 40 ms after its loss, so nothing was lost. | `lose_first_of` waits 200 ms before the loss. The assertions are the same. |

Each of the three then passed seeds 0 to 1,999.

## The stories of a throttling store

| Test | Change | Reason |
|---|---|---|
| `hundred_blocks`, which prepares the stories of cold reads and throttling | The same 200 rows are saved by one write, where there were ten. No assertion is changed. | A fold could come between the writes. With seed 2 the bottom run had 61 rows in place of 201, so most reads needed no fetch, and `the_defences_let_go_when_a_long_shortage_ends` saw too few refusals. |
| Story: cold reads leave room for tides | The store's limit is lifted before the final check of convergence. Before that, with the limit, every replica must have applied every write within the same 10 s. | That check reads all blocks several times at all replicas at once, which can exceed 250 GETs a second. The store then throttled, and a read was rightly refused. Seeds 2, 14, 125 and 145. |

A reader who did not write these two changes checked them. The first makes the premise certain. The second still
demands that every replica applies every write under the limit. It no longer demands reads of every row under it.
The same reader checked that the faster search for deletes in `check/ledger.rs` changes no verdict of the benchmark.
