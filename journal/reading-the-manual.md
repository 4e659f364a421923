# A newcomer reads the manual

A model that had not seen Tidemark read the manual of `290b88bb`, ran its commands on that commit's debug build, and rewrote the pages that are read first.

## What was run

Every command worked as written, apart from its ports and bucket names. Only `places set` needed `--bucket`, since `tidemark-data/env` names another database.

- The README's three commands, on `tidemark dev`.
- From the runbook: `init`, `import`, a compactor and a replica, `configure`, a backup and its restore, `verify`, `repair` and `upgrade`. `check` ran on the build of `79223a66`.
- From the page on modelling: ranks, `if_exists` with an old and a new key, a bounded counter, a claim, a reverse scan and `expire`.
- Adding mirrors, making them a quorum, and promoting a mirror. With US-East killed under `dev --quorum`, the next write in London was saved in 3.5 s, on a machine with more work than cores.
- The Python example.

`cargo run`, `scripts/test`, the repairs of lost objects and the files in `deploy/` were not run.

## Where the reader was lost

| Page | Problem | Now |
|---|---|---|
| README | It never said which layout to choose. It called a pool on a quorum the quickest, without saying what a pool is, and a quorum is experimental. Mirrors appeared only in the list of pages. | A table of layouts |
| README | The price was for a million writes, and came from the small run. Limits and known issues stood in two places. | The price of an hour at full size, and one list |
| Runbook | *Log*, *segment* and *manifest* were used without explanation. *Push gap* came after its first use. | A table of words |
| Operating | "One works while the other stands by" was false: in `tidemark dev`, one compactor gathered while the other compacted. Nothing said that listening beyond loopback needs tokens. | Corrected |
| Modelling | It chose between registers, counters and sets without saying what they hold. | Its first paragraph does. |
| Architecture | The table of 24 crates came before the write. The steps named functions and the ids of rules, and used *slot*, *seal*, *term* and *tidemark* unexplained. The path could be followed only with the glossary and the protocol open. | Each step says what happens and why, and links the code. |
| Promises | Five tables and their exceptions gave the rules for conflicts. P7 used `remember` and *plain key* before they were explained. | One table |
| Known issues | Most lines did not say which layout they concern. | By layout |
| Changelog | New features stood among the breaks. Five steps were missing: the new policies, Python's `Row.ranks`, Rust's new variants, slower saves in a large quorum, and the lower limit for a jump of the clocks. | Added |

## Small faults of the program, not fixed

- Just after `places quorum`, `status` said `Compactor none` in both runs, although one was running. It was right again 12 s later.
- `import` of one row prints "1 rows" and "0 a second".
- A replica logs `listening` before it finds that its `--data` is locked, and exits.

## The limit on length

Plain sentences are longer than dense ones, so only the architecture and the changelog shrank much. Both repeated what the protocol's pages and this journal have.
Nearly every sentence of the other pages is a limit or a rule that still holds. They can shrink further only if the product has fewer cases.
