# An independent test of format 5: losses in the store

A tester who had not written them tried to break [last copies](last-copies.md), [cuts](cuts.md), [the check for rollbacks](one-rollback-check.md), [the rule for silent mirrors](silent-mirrors.md) and [the upgrade](format-5.md).

## What was tried

Every run had real processes of `30ea0101` on an overloaded machine. Except in the restores and the runs of the two flags, clients sent plain, keyed and conditional increments throughout.
A strong scan then had to show each saved one once, and no refused one. No write counted twice, and no refused one appeared.

| Fault | Runs | Result |
|---|--:|---|
| 12 kills and long pauses of replicas and compactors | 1 with one bucket, 5 in a quorum | No loss and no alarm. One quorum kept a segment. |
| Five or nine replicas of a quorum are killed, stopped or paused together | 9 | No loss, no alarm, and nothing kept |
| `--restore-log` of plain and dated writes, a delete and a remove, beside proposals; after a resend; with expired keys and `--forget-keys` | 6 | Each counted once, and no proposal was restored. One resend got `key_reused`. |
| 5 to 291 tides are lost with their copies, also across a takeover, and `repair` runs | 3 | No loss. All but the last two tides had their old bytes. |
| 97 tides are lost with every cut | 1 | `repair` refused. With `--end-history` it gave up 195 of 401 saved writes, and listed rows. |
| The last 60 or 292 tides are lost, and the fleet starts without `repair` | 2 | The first lost nothing. The second spanned a takeover, and waited with an alarm. |
| A stopped quorum loses 90 tides, or its last 101, in every place, and `repair` runs | 2 | The first lost nothing. In the second, `repair` ended the history after the last stored cut. Nine keyed writes were gone until they were sent again. |
| A rollback under 4 or 10 replicas, and `repair` | 5 | All processes stopped within 1 to 9.2 s. |
| The compactor is killed five times just after a PUT of the manifest; one write a second to a key; lost answers | 3 | The last stopped all snapshots. |
| A silent mirror, `places set`, a forced promotion, the old home's return, and its reopening | 1 | No start on the old database, and its five processes saved nothing more. |
| `--began-empty`, with and without an import that the mirror has missed, and `--allow-silent-mirror` | 2 | Both promotions were refused without the flag. The server exited 1.6 s after the promoted mirror had answered. |
| `upgrade` of a live and of a paused fleet, killed four times each | 2 | No loss, and every old process stopped. |
| Just after `upgrade`, the loss of the manifest, of seals and tides, of a tide with its copy, or of the home | 4 | Only the promotion lost writes: the last two. The lost tide needed `--end-history`. |

Not tried: limited tokens, a restore or an upgrade in a quorum, and the loss of a snapshot file.

## Finds

- **[Lost answers to swaps stopped all snapshots.](bugs/lost_answers_to_swaps_stop_snapshots.md)** That is fixed.
- **A pause can leave a segment until `repair`.** One of the quorum's runs kept one, with no fault of the store. Its logs were not kept, and 13 later runs did not repeat it.
  `late_put_leaves_a_segment_until_repair.py` shows one way to that state, with one bucket: the owner deletes its seals, and then its PUT lands. An owner could keep its seals while a PUT has had no answer.
- **A restored write with `if_exists` gets `key_reused` when it is sent again.** The restore should store the receipt's own checksum, which the replica's interface does not allow yet.
- **The manual said that `repair` restores the writes that were saved just after a rollback.** In two runs with ten replicas, 15 of 23 and 25 of 42 stayed lost. They were keyed writes that a tide had saved. `repair` says so, and the manual now does too.
- **A new gatherer ignores cuts that only the copy of a later tide has.** It judged the writes of four such tides again, with the same result, and `verify` complained of the copies.
- A forced promotion just after `upgrade` makes a database of format 4, since the mirror still has the old manifest. Servers then ask for `upgrade`, which works.

## The arguments that a case has no fix

The confirmed cases moved from the known issues to [the fault model's limits](../docs/fault-model.md#limits).

| Case | Verdict |
|---|---|
| [A last segment and its carrier](bugs/last_segment_is_lost_with_its_carrier.md), of a dead or a paused replica | Confirmed. A third object would be a wait on every write, and could be lost too. |
| [A backlog under 3 s old](bugs/lost_backlog_without_a_mark_is_silent.md) | Confirmed. Its mark would have to come before each answer. |
| An older backlog in a quorum | **Not confirmed.** The same marks would show it. |
| [A place forgets without trace, while the other holder is down](replacing-places.md#what-no-rule-fixes) | Confirmed, also for a brief rollback. Only a fourth region helps. |
| [Last tides whose cuts are lost or were never stored](cuts.md#what-is-left) | Confirmed. Each keyed write would have to wait for its cut. |
| The same, with cuts that are there | **Not confirmed.** An object that names the newest batch would need no LIST, and delay no write. |
| [Writes that are saved just after a rollback](one-rollback-check.md#what-is-left) | Confirmed. Each would have to wait for a read. |
| An old manifest while LIST fails | Confirmed. Probes of the next generations might catch the script's case, but no number of them catches every gap. To wait for LIST would break the promise that a start needs none. |
| [Clocks that creep ahead, or jump while no gatherer runs](bugs/row_expires_while_the_right_clock_is_paused.md#what-no-rule-fixes) | Confirmed. |
| Clocks that jump by under a minute | **Not confirmed.** The gatherer's timer sees that jump. The minute is a choice, and an earlier version had 5 s. |
| Clocks that step ahead by under 5 s at a time, read later by someone else | **Not confirmed,** and [fixed](bugs/row_expires_while_the_right_clock_is_paused.md#small-steps). One step may be a rounded `Date`, but their sum cannot. |
| [A forced promotion](silent-mirrors.md#third-reading), read by the same | Confirmed. |
| [A flood](bugs/whole_flood_closes_sent_requests.md) of TLS connections | Confirmed. The token comes after the handshake. |
| A flood of plain HTTP/2, which is the script's case | **Not confirmed.** A client can send its first request with the preface. Its token could be decoded there, as it is for HTTP/1.1, and the script's flood sends no request at all. |
