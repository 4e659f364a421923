# The commands with one voter

**One voter [has been removed](one-protocol.md#why-it-was-removed).** This entry describes the patch that is left of it.

[One protocol](one-protocol.md) needs every command to work on a database whose one bucket is a quorum of one, with the same flags and URLs.
All of this is off until `TIDEMARK_ONE_VOTER=1`, which only `has_one_voter` reads. `init`, `restore`, `check`, `upgrade` and a forced promotion ask it.

## The voter's name

| Option | For | Against |
|---|---|---|
| `init` stores the bucket's URL, as for three voters. | One kind of list | A copy of the bucket would need `places set` first, and an `https://` URL cannot be stored (M5). Both work today. |
| **The voter has no name, and is the bucket that has the manifest.** | `home` and `mirrors` keep their meaning, so M12, `status` and `places set` did not change. | Two questions instead of one: `is_quorum` for the protocol, and `has_home` for what users see. |

## Promotion

Promotion as a move was not built. Its frozen manifest already is a two-phase commit, and with one voter it needs one more step: the votes are closed, and the terms are taken from them.
A gatherer stores tides before its term is published, so the frozen manifest may lack the last term. The model `leaving_home.py` has 728 states, and each of its six switches fails. It also covers the move from one voter to three.
There is no move from three voters to one, as there is none to one bucket today. A forced promotion of the last place gives one voter.

| Failure | Cause | Fix |
|---|---|---|
| A promotion and a move to three voters both succeeded. | The move was chosen by the votes, and its publication took the final manifest for a mirror's. The model has one operator, so it missed this. | A publication halts at a final manifest. |
| A delayed promotion stopped the home after its undo. | The undo cancelled earlier swaps through the votes, which a final manifest does not go through. | It also gives the published manifest a new revision. |
| A promotion went on from an old manifest that was put back. | Its walk read the votes first, so the process knew a manifest as new as the copy. | The copies are checked before the walk. |

## The upgrade

`one_bucket.rs` has its own reader of the old tides, so it needs nothing of the old protocol's code.
It swaps the manifest to the present format, seals the last term by the old rules, and swaps again to list the terms. New processes refuse the database between the two swaps.
Sealing first would have saved one swap, but an old standby may begin a term without touching the manifest (X6d).

It stores no vote, since a list's first manifest needs none, and rewrites no tide: the old copy's key is that of an adopted tide. Its requests depend on the tides after the snapshot, the terms and the live logs, and not on the rows. It was not timed at 400 million rows.

## What `verify` and `repair` do differently

| Fault | One bucket | One voter |
|---|---|---|
| A tide's slot is lost, and its second object is there. | The walk stops until that is put back. | The walk reads the twin, so the first plan already shows what lies behind it. |
| The last tide's second object is missing. | It is named, since it was stored first. | It is named once a later object shows that the tide counted. Both PUTs are sent at once. |
| A term's seal is lost with its second object. | `export` fails, and `repair` may have to end the history. | The manifest has the term's end. `repair` stores the seal again. |
| The manifest is lost with all its copies. | Nothing can be done. | It is taken from the votes. |
| An old manifest is put back, and the votes are intact. | `export` fails. | `export` is right, since it reads the votes. `verify` names the manifest. |
| The tides are cut off after a rollback. | The copies of later manifests are deleted afterwards. | They are deleted first, since no manifest is chosen while they exist. |

## What was run

All with one voter, on a busy machine, and on builds from different points of the work.

| Suite | Result |
|---|---|
| `admin`, without `returning` and two slow tests | 261 of 270 passed. The other nine failed because a process now requires a known term to stay listed, which `repair` broke when it gave a term up. It now skips as many takeovers as it lists terms, and they pass. |
| `testing/upgrade`, one bucket and mirrors | Each archive passed, and so did an upgrade that is killed again and again. |
| 49 of the bug scripts about losses, mirrors and rollbacks | 45 gave their usual result at once. Two needed porting, one found the delayed promotion, and one that a kept tide was not read from its twin. Those four pass since. |

The program's own tests, the lab's scenarios, the claims, the promises' mixes, `check` and the console have not run with one voter.
Tests that swap a manifest through a bare `Bucket` must use `Places` before the switch.
