# The audit from the outside

The simulator and the lab were written beside the product, and could share its misunderstandings.
[`audit/`](../audit) was written from the README, the docs, the interface and `--help` alone. It
starts real processes, records all that clients send and get back while they fail, and judges the
record. To repeat it: `python3 -m audit --binary target/release/tidemark`.

**Result: no saved write was lost and no answer was wrong.** The commit audited is `ce3dc33`, as a
release build, and the default run was [repeated on `c0229b1`](#repeated-after-the-last-fixes). No
check failed at any point, so none has been changed after a failure.

## The load and the faults

A storm has a store with injected latency, two compactors, seven replicas in three regions, and
3,398 imported rows. Three replicas hold all rows, two only hot ones and two decide for themselves;
two have too little memory and disk for the rows. Its clients are 36 sessions that hop between
replicas, three token-less probes for each replica, two watches that keep moving, and a loop of
`export` and `verify`. They use every operation, writes to several rows, `if_exists`, reads of one
row and of several, scans, and all three pull modes.

Every replica and compactor gets one fault after another, so that about half are in trouble at any
moment: SIGKILL, SIGTERM, a wiped disk, an old disk, a freeze of up to 14 s, a cut from the bucket
(black hole, reset, reads only, writes only), and lost answers, late landings, 503s and 409s. The
store is killed once. Every third seed has the default settings; the others have `--retire-after 4s
--snapshot-every 1s --keep 3s`, and half of those the `tail` latency. Odd seeds must converge with
both compactors dead. At the end all is killed, and one replica on an empty disk reads every row.

| Seeds | Seconds each | Saved | Refused | Unknown (appeared) | Reads | Faults |
|---|---|---|---|---|---|---|
| 1-3, with no cramped replicas | 60 | 4,345 | 6,382 | 417 (213) | 17,753 | 137 |
| 4-6, with no cramped replicas | 120 | 7,452 | 12,822 | 970 (412) | 32,699 | 269 |
| 1-3 | 60 | 4,251 | 6,044 | 430 (233) | 16,428 | 137 |
| 7-9 | 180 | 10,156 | 20,178 | 1,428 (691) | 44,828 | 404 |

## Promises checked in the storms

All held in all twelve. The counts are those of the third line above, which is the default command.

| Promise | Check | Times |
|---|---|---|
| A saved write survives any crash and compaction | Its receipt is in the last export. | 4,251 |
| Only the bucket has anything to lose | After everything is killed, an empty replica reads what that export had. | 3 |
| A write counts once, and its operations show together | Each row shown has the mark of every write in its version that no delete overrules, each at 1, and no other. | 184,039 |
| A refused write never appears | Its mark is in no answer and not in the last export. | 190,085 |
| An unknown write appears at most once | It is in all rows of an answer or in none, and if it was ever seen it is there in the end. | 430 |
| The version decides the answer; compaction changes nothing | The marks as above, and two answers at one version are equal. | 3,116 |
| Counters are exact, beyond 64 bits too | The value is the sum over the row's marks. | 19,744 |
| The later register write wins | No write in the row saw the winner, or was sent after its answer. | 39,488 |
| A remove takes only the adds that it saw | Each member, against what each remove certainly saw and missed. | 59,232 |
| A delete wins, and deleted rows stay deleted | No mark of a write that missed a delete in the version. | 14,734 |
| `if_exists` never re-creates a row | Rows written only with it stay gone; each `no_such_row` has a delete behind it. | 3,241 |
| A session reads its writes and never goes backward | Each version covers the session's writes and its last version. | 4,489 |
| `strong` sees all that was saved | The version covers each write answered before the read was sent. | 612 |
| `recent` is fresh or says `stale` | `age_ms` is within a second, plus the call's own time. | 2,441 |
| A replica back on an old or empty disk catches up first | Each version covers all that had spread to another replica before the process started. | 16,428 |
| Cut off, it refuses writes and fails `/readyz` within 5 s | Every such call from 5 s into a cut. | 1,293 |
| Cut off, reads say `stale` and their true age, and `strong` fails | Every answer from 2 s into a cut. | 1,463 |
| Cut off, it answers for the rows that it holds | Token-less reads of `--hold all` replicas. | 431 |
| It saves again within 10 s | A save after each cut heals. | 18 |
| Replicas converge within 10 s, also with no compactor | Equal digests that include every saved write, 10 s after the last write and fault. | 24 |
| Scans keep order, prefix, `after` and limit | Each page; a key that it passes over counts as a claim that there is no row. | 1,210 |
| A watch misses no change, on any replica | Each event is judged as a read, and a board kept from events ends equal to the export. | 6 |
| `export` is of one version, no older than the newest tide; it and `verify` work under load | Each export's rows are judged against its receipts. | 42 each |
| Errors are as documented, with an outcome, and never a 500; reads say `hit` or `miss` | Every answer. | 25,169 |
| SIGTERM ends a process cleanly, and none dies by itself | Exit statuses. | 13 |

The checker can fail: after each storm it is given 17 doctored copies of the record (a dropped,
doubled or refused write, a risen row, a step backward, a skipped row and so on). It noticed all.

## Claims tried once in each run

All 240 checks held.

- **Input.** 34 bad writes and 16 bad reads get the documented code, and leave nothing behind. Keys,
  names, values, members, writes and pages work at their exact limits.
- **Conflicts.** The examples of delete against increment and remove against add. The overruled write
  is counted and logged. A write that waited through a freeze, or whose client left, never appears.
- **Security.** Each role against each kind of call; another database's session; no listening beyond
  loopback without tokens. Overload is a 429 with `Retry-After`, and a refusal.
- **Bounded.** After 22 MB of overwrites the bucket falls below a tenth of that.
- **Handovers.** A write spreads within 3 s of the gatherer's death. With no compactor a replica steps
  in, and later down. An outage of the whole bucket keeps the 5 s and the 10 s.
- **Commands.** `dev`, its restart and its Ctrl-C; the verbs and their exit statuses; `init` twice;
  `import` all or nothing, and refused once a replica has run; a restored backup has the same digest;
  `status`; a damaged snapshot file is named by `verify` and never served.

By hand, once: the `curl` and Python examples, `tidemark watch`, the backup through `zstd`, TLS, a
write from another site's page, and `repair` of a sound database. All did what is written.

## What it found

Two things that the documents overstated. Both cost only time. The documents now say the first, and
the second has been addressed.

1. **Fresh is measured against the tides.** When two gatherers and a standby failed, the tides all but
   stood still for 9 s. A replica that started meanwhile answered `stale: false` without a write that
   had been saved 7 s before.
2. **Killed replicas were not retired while gatherers keep changing.** With `--retire-after 60s` and 36
   gatherers in 200 s, the tidemark was still 70 at tide 1,949, and seven replicas had 43 live logs.
   With 4 s it kept up. The wait started anew with each gatherer. Since `c0229b1`, a new gatherer counts
   the distance of a log's floor, at 50 ms a tide, as time already waited, and gives each log 5 s more.
   So dead logs are retired unless every term is shorter than 5 s. That has a unit test. The 180 s run
   that found the fault was not repeated for it.

## Repeated after the last fixes

The default command ran once on a release build of `c0229b1`, beside four torture runs. Every check
held, the 240 single claims too, and all 51 doctored records were noticed. Seeds 1 to 3 saved 4,411
writes, refused 6,076 and left 447 unknown, of which 211 appeared. There were 17,326 reads.

This run does not show the fix above. Seed 3, with the default `--retire-after 60s`, ended with the
tidemark at 75 and the tide at 881. At 50 ms a tide, that distance counts as only 40 s.

## Not covered

- Speed, cost and scale. A storm makes about 200 calls a second, and its snapshot is a few small files.
- Any store but the local one, so also `init`'s refusal of an unsafe one; and loss of power, since
  SIGKILL leaves unsynced writes in place.
- Skewed clocks: all processes share one. Who wins between register writes that overlap in time is
  checked only for being the same everywhere, as is any conflict where the record leaves open who saw whom.
- Freezes and retirement at the default 60 s, a full disk, damaged segments and tides, and `repair --accept-loss`.
- The Rust client, the embedded replica, the console, `deploy/`, and a watcher that is too slow.

The audit is not part of `scripts/test`. Several of its checks are deadlines, and it has not been shown
to meet them reliably with a debug build on two cores.
