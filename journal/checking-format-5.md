# Checking every promise on format 5

This was an independent check: its author wrote none of the product. It added the promises of the new features to [the list](../testing/promises/README.md), and judged recorded histories of real processes under faults.
The program was a release build of `290b88bb`. It shared 22 cores with compilers, at a load of 55 to 175, so a missed deadline says little. No seed had been used before.

**No run lost, doubled or revived a saved write, or gave a wrong answer,** apart from what some mixes destroy on purpose.

| Layout | Runs | Passed | Saved writes | Reads |
|---|--:|--:|--:|--:|
| one bucket | 41 | 39 | 227,467 | 840,363 |
| mirrors | 8 | 6 | 57,932 | 239,763 |
| quorum | 25 | 15 | 171,907 | 704,415 |

## The runs that failed

| Run | Finding | Cause |
|---|---|---|
| `scattered-losses` 71011, `sites-destroyed` 71013, `sites-replaced` 71029, `rival-replacements` 71205 | **`verify` refused with "the database is moving",** eight times. The manual allows that only while a home becomes a quorum. | The product, and not the load. It decides only at its start whether to read both lists of places. With a slow link and a bucket emptied 1 s later, `verify` or `export` refused in 10 of 11 runs. With nothing emptied, neither did. |
| `damaged-place` 71019 | `repair` refused during an automatic replacement. | A known issue |
| `site-ten-minutes` 71002 | One resent write timed out. Its home had been cut off 11 s before. | The home's log was retired 4.3 s into the call. The next attempt was answered. |
| `split-views` 71020 | One strong keyed write timed out, and a replica refused four writes, while links were cut. | Like a known issue. Not traced. |
| `becomes-quorum` 71030 | One strong keyed write timed out. | The same |
| `sites-replaced` 71029 | 36 calls timed out while Sydney's bucket was replaced. | Not traced. Those that we looked at were at a replica there with 64 KiB of memory, whose strong reads then took 2 to 4 s anyway. |
| `troubled-replacement` 71202 | Writes showed after 11.3 s, and a replica saved again after 10.9 s. | Not traced. The load was 175. |
| `survivors` 71112 | Two far replicas that started alone converged after 10.1 s. | Not traced |
| `upgrade` 71023 and 71024, `wrong-clocks` 71047 | Errors that the manual allows | [The judges were wrong](changed-tests.md#three-errors-of-the-judges). The same records now pass. |
| `forced-promotion` 71110 | The old database never came back. | [The mix was out of date](changed-tests.md#forced-promotions-on-real-processes). Its first port failed in seed 71121, by a mistake of its own. Those two seeds and `last-place` 71122 then held. |

In that last mix, an old replica advises `places set` as it exits. Once the home is closed, that command refuses, and names the right one.

## Every run

Those that failed are bold. `clients` 71101 and `upgrade` 71102 used the Python client of `4b6f65b7`. The four short mixes passed once, with their usual seed.

| Layout | Runs |
|---|---|
| one bucket | `storm --conditions --queries` 71004, `upgrade --apps` 71007, `contested` 71008, `queries` 71010, `ten-minutes --conditions --queries` 71001, `long-pause --conditions` 71014, `lost-objects` 71016, `late-twice --conditions` 71015, `keyed-takeover` 71022, `waiting --conditions` 71025, `flapping --conditions` 71026, `lost-log-ends` 71027, `past` 71032, `snapshots` 71033, `clients` 71034, `rollback` 71036, `expiry` 71035, `repair-gap` 71037, `cuts` 71042, `store-outage` 71043, `no-list` 71044, `restart-ungathered` 71045, **`wrong-clocks` 71047**, `watches` 71046, `contract` 71048, `clients` 71101, `crowds` 71103, `one-wrong-clock` 71104, `needless-repairs` 71108, **`survivors` 71112**, `regain` 71113, `old-disk` 71115, `tiny` 71116, `long-absence` 71114, `idle` 71117, `unsorted` 71118, `throttled-takeover` 71119, `overload` 71201, `throttled-restarts` 71203, `sydney-start` 71204, `slow-links` 71206 |
| mirrors | `storm --apps` 71006, `ten-minutes` 71003, `bad-mirrors --conditions` 71017, `early-tides` 71018, **`upgrade` 71024**, `promotion` 71031, `places-set` 71111, **`forced-promotion` 71110** |
| quorum | `storm --conditions --queries` 71005, `contested` 71009, **`scattered-losses` 71011**, **`site-ten-minutes --conditions` 71002**, `forgetful-place` 71012, **`sites-destroyed` 71013**, **`damaged-place` 71019**, `site-returns --conditions` 71021, **`split-views` 71020**, **`upgrade` 71023**, `asleep-at-replacements` 71028, **`becomes-quorum` 71030**, **`sites-replaced` 71029**, `two-places-down` 71038, `bad-places` 71039, `long-pause` 71041, `late-twice` 71040, `upgrade --apps` 71102, `site-stays-away` 71105, `deleted-bucket` 71106, `asleep-at-the-switch` 71107, `tools-without-a-place` 71109, `last-place` 71120, **`troubled-replacement` 71202**, **`rival-replacements` 71205** |

Not run: `calm`, `calm-replacement`, `regain-crash-loop`, `limping-gatherer` and `repairs-amid-moves`.

## Ranks, queries and few writers

In the mixes every replica writes, and none uses a rank, a sum or a live query. So a separate checker, which is not in the repository, had one to three writers and three readers with an index.
Its clients mixed ranked and plain sets, unsets, deletes and conditions on eight rows, and only ranked sets on six more. In six runs others wrote some thousands of operations a second beside them.

- Each scan had to have exactly the ranked writes in its version, and the highest rank.
- Each scan, count, sum, group and reversed page had to equal the replay of `changes` up to its tide.
- An export at a snapshot or tide, with the changes since, had to give the last rows. Some snapshots were made while nobody gathered.
- In the last four runs, three live queries had to end with the right rows.

Processes were killed, paused, cut off and slowed. In a quorum, one bucket also kept losing a vote during a takeover, and a paused reader met a backlog that ended in tides which never counted.
All 12 runs held: 7 with a quorum, 3 with one bucket and 2 with mirrors. They had 8,437 ranked writes and 62,947 answers. Six earlier runs on a debug build held too.

## Delayed writes

Writes with old dated keys were sent after a delete, up to 2,000 other deletes, and a restart or a resync. On `290b88bb`, 29 of 96 deleted rows came back, which was a known issue.
With [the list of deletes](delayed-writes.md#a-list-of-deletes), none of 192 did. After 2,000 deletes and a restart of all, every replica also refused such a write to a new row, as the manual says.

## Earlier bugs, and the last release

| What | Result |
|---|---|
| 82 scripts of the last round's bugs | 81 pass, three of them once they had the files and programs that they need. `owner_saves_past_a_seal…` cannot set up its case: it does not find exactly one seal. |
| 135 scripts of earlier bugs | 132 passed at once. `old_disk_replays_every_tide` got an answer that was no JSON, perhaps from another test's port, and passed the second time. |
| `throttled_fleet_swings` | It showed in 1 of 4 runs, with 120 of 3,009 writes refused. Another had 7. `4b6f65b7` had none in 3 runs, and `79223a66` none in 2. |
| `throttled_restart_collapses` | It took 11 s in 2 of 4 runs, and 6 to 7 s otherwise. `4b6f65b7` did not converge in 1 of 3. |
| The clients' tests of `4b6f65b7`, with its Python and TypeScript clients | 244 pass, and 9 fail as they expect. Rust's client was not run. |
| Its claims | All 18 groups that ran pass. `commands` was not run. |
| Its databases, upgraded under load | No write was lost, in all three layouts. |

## Again, after the fixes

We repeated part of the check on a debug build of `e10bc63e`, which has the list of deletes, the upgrade in two swaps, direct reads and the commands that follow a move. The load was 26 to 165.
**Again no write was lost, and no answer was wrong.** No command refused because of a move.

| Layout | Runs | Passed | Saved writes | Reads |
|---|--:|--:|--:|--:|
| one bucket | 7 | 7 | 45,656 | 159,277 |
| mirrors | 2 | 2 | 10,332 | 36,026 |
| quorum | 10 | 8 | 76,592 | 293,855 |

| Layout | Runs |
|---|---|
| one bucket | `storm --conditions --queries` 72003, `keyed-takeover` 72005, `lost-objects` 72010, `upgrade --apps` 72011, `long-pause` 72013, `wrong-clocks` 72015, `restart-ungathered` 72016 |
| mirrors | `bad-mirrors` 72007, `upgrade` 72018 |
| quorum | `upgrade --apps` 72001, **`sites-destroyed` 72002**, `scattered-losses` 72004, `storm --conditions` 72006, `rival-replacements` 72008, `late-twice` 72009, `damaged-place` 72012, **`split-views` 72014**, `forgetful-place` 72017, `ten-minutes --conditions` 72020 |

| Run | Finding | Cause |
|---|---|---|
| `sites-destroyed` 72002 | 19 calls timed out. Those that we looked at began just before the gatherer followed a move. | Like a known issue. Not traced. |
| The same | One `verify` failed. | London was destroyed before the replacement of US-East's bucket had ended, when no other can be spared. |
| `split-views` 72014 | Eight calls timed out while links were cut, at a load of only 39. | Like a known issue. Not traced. |

- The separate checker held in four more runs, whose faults could now also stop and start every store. None of 96 more delayed writes brought a row back.
- A quorum of `4b6f65b7` went on writing while `upgrade` was killed up to five times, once with a bucket down. In three runs, all 341 saved writes counted once, no refused one showed, and every old process stopped.
- 49 of 50 scripts of the last round's bugs pass, and the same one cannot set up its case. So do nine earlier ones about odd stores and pauses.
- **An export beside a replacement now ends, but took 78 s** over a link that was 600 ms slower. It spent 46 s on the old list of places, and warned that two sound buckets were emptied. Two more took over 60 s. `8e0986b6` is meant to fix that, and was not run.

Not checked: the tokens' shares of the backlog, and any commit after `e10bc63e`.
