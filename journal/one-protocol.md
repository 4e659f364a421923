# One protocol for one bucket and for a quorum

**The switch is given up, and one bucket keeps its own protocol.** A quorum of one voter was built, and [removed again](#why-it-was-removed). It is [a patch](../experiments/one-protocol/README.md) now, and this entry describes the code with that patch.
[An earlier attempt](#the-first-attempt), which made one bucket a quorum of two prefixes, was given up too.

## Why it was removed

The rule was to switch only once every scenario of one bucket passes, and the benchmark is no worse. Neither held:

- **582 of 663 scenarios passed,** on two seeds each. [Most failures](#what-stands-before-the-switch) were missed deadlines on a store that throttles, and few were traced.
- **A reader sent [twice the requests for a tide](requests-for-a-tide.md#one-voter),** since it asks for the twin too.
- **Its random runs failed in CI.** Seed 4 broke the promise `Bounded`, and that was not traced.

Until the switch, it was a third protocol in everything that ships, and no user could choose it.

| `experiments/count_code.py` | The last release, `4b6f65b7` | With one voter, `79223a66` | Without it |
|---|--:|--:|--:|
| Shipped lines | 110,132 | 118,214 | 116,989 |
| Timers | 473 | 492 | 492 |
| Adaptive rules | 42 | 48 | 48 |

The aim was 4,000 lines and 60 timers fewer than that release. The other growth since then is from other work.

These parts stay, since the quorum of three gains from them:

- Segments have [carriers](carriers.md), and the tides' twins are in four shards.
- A lost tide is put back from its twin, and lost tides are made again from their cuts.
- A manifest follows another only if a known term stays listed, and a publication that meets an older manifest checks the votes.
- A replica that stands in for a compactor repeats a claim that has only completed another's swap.

## The problem

Tides, takeovers and the manifest each have two protocols. One bucket has seals, a swap, and copies that are stored afterwards (X3, X5 to X7). A quorum has terms in the manifest, votes, and two places for everything.
So every tool and every reader has two paths. One bucket also stores a tide and its copy one after the other, which delays every write's visibility.

## The plan

A database has one or three *voters*. One bucket is a quorum of one, and a mirror a *learner*, whose answers never count. Each place of a quorum already has every slot and vote twice (Q26), so a sole place needs no invented second one.
The stages are: **add** one voter, **match** all that one bucket does, **switch** to it, and **delete** the old protocol. Nothing is deleted before its replacement passes the same faults.

### The baseline, at `4b6f65b7`

| What | Count | Command |
|---|--:|---|
| Shipped lines | 110,132 | `experiments/count_code.py 4b6f65b7` |
| Of them, only for mirrors and the quorum | 12,773 | The same |
| Timers | 473 | The same |
| Adaptive rules | 42 | The same |
| Lines that ask whether the layout is a quorum | 220, in 88 files | `git grep -cE '\.quorum\(\)\|is_quorum\|in_quorum' 4b6f65b7 -- 'crates/*/src/*.rs' ':!*tests*'` |
| Tests in Rust | 2,181 | `git grep -cE '#\[(tokio::)?test' 4b6f65b7 -- '*.rs'` |
| Of them, scenarios | 777 | The same, in `testing/sim/tests` |
| Of those, in the quorum's modules | 117 | The same, in `'testing/sim/tests/scenarios/quorum*'` |
| Planted bugs | 352 | `git grep -c '^== ' 4b6f65b7 -- 'testing/sim/planted/*.bugs'` |

The fifth count leaves out the lines that ask only about mirrors, and includes a few unit tests. Stage 1 adds about 100 shipped lines, and no timer or adaptive rule.

## Stage 1: one voter

### The rules

Most rules needed only to be stated for any number of voters. With three, each is what it was.

| Rule | For any number of voters |
|---|---|
| A place is left out, or called silent | Only once a majority has answered. So a sole place never is. |
| A request fails | Once more places have failed than can be missed. So a sole place's error is returned as it is. |
| The witness of a probe | It is the place that completes a majority. |
| A tide is proven | A majority of the slots has it, and two objects are left without the place that a takeover may miss. With one voter those are the slot and its twin. |
| A miss is in doubt | While only a minority has the tide |
| A fence is begun | While a majority answers, and not all |

The rest asks `Place::is_sole`, since the mechanism exists only to do without a place. A sole place has no mark, check or lease, and no reader avoids it. The simulator's oracle fails a run in which one gets a mark.
Its replicas push and hedge as those of one bucket do. Its files have twins, and a cold read of a file or tide tries the twin.

A check that passes at once, with no request, would have needed fewer of those conditions. It was not built, since checks are 20 ms apart and leases expire, so some saves would have waited for nothing.

### What passes

The model `one_voter.py` has 34,461 states, and each of its eight switches fails. It has one slot, so the order of tides is left to the other models.

With one voter, the oracle counts an entry, a seal, a vote or a file only once both of its objects have been stored. So every run checks that nothing is reported or shown on one object.

| `tidemark-sim --voters 1 --kind` | Seeds | Failed |
|---|--:|--:|
| `faults` | 0..100 | 0 |
| `loss`: the usual faults, while one object of each pair keeps being lost | 0..100 | 2 |
| `quorum-takeovers`: a paused gatherer every few seconds, with the same losses | 0..60 | 3 |
| `slow`, `clocks`, `keyed`, `keyed-mixed`, `conditions`, `indexes`, `history` and `partial` | 0..12 each | 0 |

That is 351 of 356, and no run lost a write or gave a wrong answer. The sets are small, since the machine was busy.
The kinds `restore`, `mirrors`, `quorum` and `quorum-losses` are the same run as `loss` with one voter, and `moves` and `promotion` the same as `quorum-takeovers`. So no rollback has been tried.
CI has nine scenarios and 64 random runs.
With three voters, and with one bucket, nothing has changed: 15 runs of five kinds have the same trace of every request before and after.

### What failed

| Failure | Cause | State |
|---|---|---|
| Twins of live files were deleted, in most runs. | A quorum's sweeper took every twin of a file for a leftover of a former home. | Fixed |
| A replica stopped, and said that the bucket was rolled back (`loss`, 1 of 63 runs). | A tide's slot was lost, and its twin was garbled in transit twice. A damaged twin beside a free slot counted as free, since with three voters another place has the entry. A standby could have sealed that tide. | Fixed: in a sole place, only a twin of a seal's size counts so. |
| An alarm named the twin of a file. | That twin had been lost. The oracle had allowed such an alarm only for the file itself. | The oracle now allows it for a twin that a sole place has lost. |
| An alarm named a tide that never counted (`loss`, seed 28; `quorum-takeovers`, seeds 21, 57 and 58). | The term's seal was in that slot. A late standby had just listed or read the cuts, and `may_seal` takes those of the next term for a sign of a lost tide. | Fixed in stage 2: where the manifest lists the terms, only the same term's cuts count. |
| A replica took no writes 10 s after the faults had ended (`loss`, seed 85). | It resynced after 3 s, and stored nothing in the log that it had been given. That was retired 6 s later, and it had just joined again. Why it waited was not traced. | Not traced. That seed is another run now, since `loss` has one bucket's faults. |

## Stage 2: matching one bucket

### What is stored

A sole voter has no name or URL in the list. It is the bucket in which the manifest lies, so a database can still be copied. `home` and `mirrors` mean what they did, and the mirrors are the learners.

| Object | With one voter |
|---|---|
| Segments | Carriers, two seals and saved marks, as one bucket has them. Three voters now carry too. |
| Tides | A slot and its twin, sent at once. The twins are in four shards. The manifest says where a term ends. |
| The manifest | A vote and its twin choose it. It is then published, and gets one bucket's copy, pointer and generation marks. |
| Files | A file and its twin, swept, read and healed by one bucket's code. Mirrors get them as before. |

### Tides that are lost

[carriers](carriers.md) has the segments. The rules about lost tides are one bucket's, with the twin in place of the copy.

| What one bucket has | With one voter |
|---|---|
| A lost or damaged slot is put back (X3b). | A reader takes the twin, and stores it in the slot once the tide has its proof. A cold read does so too. Three voters do it if a twin is found before any slot. |
| A seal is put back by the reader that needs it, or by the scrubber. | No reader needs one. So each new gatherer checks the ends of the recent terms, as does the scrubber. |
| One damaged object may stand for a seal (X8d). | So it does, of any size, if the other object is a seal. Damage counts only if the same bytes come twice. Beside a free object it still stops the term. |
| A hole is not taken for the end (X2a). | A reader whose tides stall probes four later slots, and its own last tide. So does a standby. |
| Rollbacks (X4b, X4e to X4g) | The same checks. The manifest's terms replace the chain of seals, and four listings of twins replace one of copies. |
| Lost tides are made again from their cuts (X9). | The same, and with three voters too, unless a place is silent. That one may have the old bytes. |

The twins' keys are `copies/DB/twins/SHARD/tide-N-TERM`. Under `tides/`, every listing of that folder would have had to tell them from slots. A copy of format 4 has the key of an adopted tide, so one bucket's upgrade rewrites no tide.

| Failure | Cause | Fix |
|---|---|---|
| The twins of seals were swept. | Three places drop them once all have the seal, and a sole place was all. | It keeps them. The oracle now checks that. |
| Sydney fell 5 s behind at one damaged tide, and refused a write at a lost one. | It waited for the slot to arrive, and then searched every place: six round trips or more. | It reads the twin next. |
| Far replicas went on for over 10 s after a rollback. | Probably because the twin and both copies of an adoption were read in turn, three times. The traces show only the delay. | They are read at once. |

### The manifest

| Option | For | Against |
|---|---|---|
| The votes are the only second copy. | X5 could go, which is about 620 lines. | Someone who copies a backup over the bucket takes back every key that is overwritten: the manifest, the vote and its twin. Only an object that never changes shows that. |
| No votes: a takeover is one compare-and-swap of the manifest. | One write for each swap, so Google's limit costs nothing. | The register would have two protocols for good. Nothing could take over while the manifest's key refuses PUTs, and a crowd of replicas has no promise to take turns by. |
| **The votes, with X5 as it is.** | The faults, alarms and repairs stay those of one bucket. | X5 cannot be deleted. A swap has seven round trips, and had five. |

None of the first two was built. X10 has the rules of the third. The scenarios found these gaps in it:

| Failure | Cause | Fix |
|---|---|---|
| A snapshot whose files a rollback had taken was published. | The first guess was that the promise is X4d's new revision. But a rollback can also come between the acceptance and the publication, whose revision had not changed. | The compactor changes that revision too, and a publication that meets another checks the votes. |
| A reader went on in another history. | A manifest with more takeovers was taken to follow, whatever its terms. | A known term must stay listed. This holds for three voters too. |
| In a new database, Sydney was not up after a second. | The swap that opens it was published at 0.60 s, after Sydney's second read at 0.46 s. Sydney then began a swap of its own. | That swap has the lowest ballot, which needs no promise. |
| No replica stood in for a compactor that could choose but not publish. | Each claim only completed that compactor's last swap, which then looked like a sign of life. | Such a claim is repeated at once, as a compactor's is. |

A swap with no promise at all, in which the revisions of the two votes stand for it, would save two round trips and Google's second. It was not built. It needs a model, since a lost vote that is stored again has its old revision.

### Learners

A sole voter uses the mirrors' healer and their reader of files as they are. So the quorum's code for a sole place's files is gone, but there are still two healers and two readers: one for mirrors, and one for three voters.
Tides come from a mirror as before, beside a HEAD of the slot and one of its twin. The GET is sent about 15 ms and half a local round trip later, since a voter no longer has a tide later than its mirror.
Promotion keeps its own steps, and closes the votes. It is not a move. The scrubber's rate and `tidemark_spare_places` are those of one bucket.

### Tried, and left out

A replica that missed a replacement [stays in the old list](../testing/known-bugs/fixed/returning_replica_stays_in_the_old_list.py) if its own bucket is rolled back. The guess was that it reads only that bucket's manifest.
But asking every place while one is unsound did not make the script pass, and the same steps in the simulator pass without any change. The cause is still open.

### What stands before the switch

`SCENARIO_VOTERS=1 SCENARIO_SEEDS=2` ran 663 scenarios, on a tree from before the last merges. That leaves out the quorum's own modules, `one_voter` and `absences`. Two seeds are a third of what most have, so more will fail.

| Outcome | Scenarios |
|---|--:|
| Passed | 582 |
| No result in 60 s, on a busy machine | 13 |
| Not judged, since they count events over many seeds, or expect a rare failure | 23 |
| Failed | 45 |

The oracle found no lost write and no wrong answer in any of them. Three of the 45 fail with one bucket too, on the same build and seeds. These are the other 42:

| What fails | Scenarios | What is known |
|---|--:|---|
| A store that throttles or queues: restarts and takeovers miss their deadlines, and writes are refused. | 15 | **The largest gap.** Not traced. A probe has two requests, and a swap more than it had. |
| Takeovers on slow links, in a row, or by a far or half-working process | 14 | Late or needless takeovers. A replica on a slow link never gets a large write within the limit. A compactor that fails most PUTs seals a healthy term. Two of these never end, and probably wait for a request of the old protocol. |
| A new database is not ready after a second. | 5 | London still needs about 1.1 s, since it also publishes the manifest and stores its copy. Four are in `compactors`, and two of those are the searches at every request, which so have not run. One in `cold_reads` has the same error. |
| An alarm is missing, or a process stops late after a rollback. | 3 | Not traced |
| Early tides | 1 | The slowest tenth shows just over the allowed 25 ms later than without a mirror. |
| Others, in `waiting_writes`, `expiry`, `heavy_traffic` and `late_recovery` | 4 | In the first, a proposal is decided before the write that should overtake it arrives, and then wins their tie. The two overlap in time, so the test's premise seems to fail. The rest are not traced. |

Two of CI's random runs with one voter also recover late, and are expected to fail. In one, each lost segment of a backlog holds the gatherer up for a second or two, until it seals the log as overdue. The other was not traced.

These differences are by design, and need a decision:

- **A takeover needs the votes.** It goes on while only the manifest's key refuses PUTs, but not while every compare-and-swap fails.
- **It does not wait for its publication.** After a rollback under running processes, a publication of the old history can still land until then. X6a and X6d closed that gap. The processes then stop.
- **A swap writes each vote twice.** On a store that allows one write a second to a key, a takeover should take a second longer. That was not measured.
- **X5 stays,** and so do the second healer and the second reader of files. So the switch will delete less than was planned.

The planted bugs and the benchmark have not run with one voter. Nor have the program's own tests, the lab's scenarios or the check of the promises.

## The first attempt

The unfinished code is [a patch](../experiments/one-protocol/README.md) against `a28072e0`.

### What was built

One bucket is a quorum of two places. The second is the prefix `copies/`, and neither ever counts as silent. Segments keep their carrier.

| Piece | Where |
|---|---|
| The second place's keys | `ObjectKey::in_second_place`, `Bucket::in_place` |
| The two places | `Places::voters`, `Quorum::is_pair` |
| Deleted | Copies of tides, seals of terms, the standby for one bucket, the reader's probes of copies and its watch for losses, copies of the manifest and their listing, generation marks |
| Rewritten | The tools' paths for one bucket, `upgrade`, `promote`, and the simulator's model of one bucket |

The patch adds 870 lines and deletes 3,723, in 117 files. That includes the unit tests of the deleted files, and three other tests, none of which was ported.

### What it gains and costs

Measured with `visible --replicas 60 --rate 6000 --writers N`: virtual time, the `cloud` latencies, one bucket, one run for each row.
*Before* is a build of `3779f412`. *After* is the patch on an earlier base (`1c0dac5e` with `25f02e65`), so the two also differ by other work, mostly on moves.

| Writers | Build | Visible, p50 / p99 (ms) | Saved, p99 by region (ms) | PUTs a second | GETs a second | Dollars a million writes |
|---|---|---|---|---|---|---|
| 60 | Before | 572 / 677 | 323, 396, 454 | 723 | 2,761 | 0.822 |
| 60 | After | 480 / 584 | 321, 395, 458 | 725 | 4,546 | 0.950 |
| 6 | Before | 526 / 617 | 238, 309, 368 | 245 | 2,756 | 0.428 |
| 6 | After | 480 / 567 | 233, 316, 368 | 246 | 4,526 | 0.545 |

A write shows about 50 to 90 ms sooner. But a reader asks both places, so there are 65% more GETs, and a write costs 16 to 27% more.

### What passes

The tests ran on that earlier base. The patch as it stands has one merge more, with one conflict, and **has not been compiled**.

| Suite | Tests | Pass | Fail | No result |
|---|---|---|---|---|
| Scenarios | 615 | 130 | 12 | 473: the run was cut off after 1,000 s on a busy machine |
| `admin`, without `returning` | 205 | 134 | 69 | 2 tests of `promote` had not ended after 7 minutes |

No other suite was run. Of `upgrade`'s six tests, five pass. The failures have not been sorted into tests that name a deleted mechanism and real faults.

| Failing tests | What shows |
|---|---|
| `compactors`: killed and paused at every request, the races of two and of three | A read one second after the start is refused as not ready. Probably the first takeover now takes longer. |
| `cold_reads_leave_room_for_tides_when_the_store_throttles` | A write is refused as not ready. |
| `a_standby_whose_writes_land_unanswered_does_not_keep_a_healthy_compactor_out` | The awaited claim has not come after 20 s. |
| One each in `clocks`, `conditions`, `damage` and `expiry`, two in `early_tides` | Not traced. |
| `admin`: `lost` 20, `repair` 11, `overtaken` 8, `manifest_copy` 6, `verify` 6, `overlap` 5, others 13 | Not traced. Many name seals or copies. |

### What is left

In order. This is probably more than an hour's work.

1. Compile it. Trace `promote`, `upgrade`, `import` and the scenarios above, then run the other 473.
2. Port each test and planted bug that names a deleted mechanism to the same fault, and list it in [changed-tests](changed-tests.md).
3. Bring back two behaviours. A tide that is damaged in both places no longer stops writes, and readers no longer put a lost tide back.
4. Spread the second place's tides over shards. They share one prefix, which S3 limits.
5. A swap writes each vote twice, and Google allows one write a second to a key.
6. Ask the second place only once the first has the tide, or otherwise save the extra GETs. Measure it, since it gives back some of the gain.
7. Make twins (X7) the second place's files, and delete `Chain::Seals` and `follows_seals`.
8. Rewrite X3 and X5 to X7 in the protocol, and the checks in Python that know the old keys.

### The decision

It is not built, and one bucket keeps its own rules, X3 and X5 to X7.

- Its gain of 50 to 90 ms costs 16 to 27% more for each write, and the price was already above its target.
- Over 80 tests failed and were not traced, and most scenarios never ran. There was no time to do that work with care, and the rules that it replaces are those that keep a lost object from costing a saved write.
- It would put every database on the quorum's code, which is still experimental.

The price of this choice is about 2,850 lines, and two paths in every reader and tool. It is worth another try once the quorum is no longer experimental.
