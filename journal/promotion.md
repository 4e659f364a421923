# Promoting a mirror

## The problem

Mirrors had the snapshot and the tides, but nothing could make one the home. [The model](early-tides-and-promotion.md) showed which rules a promotion needs.
The targets were that writes are saved again 15 s after the command, and that a forced promotion lacks at most the last second.

## The choices

Options without figures were rejected by reasoning, and were not built.

| Question | Chosen | Rejected |
|---|---|---|
| How does the home move? | The command stops the database, seals the term and the logs, and copies what is left. The new home then looks like a bucket after a crash of every process. | The model's way, in which each term and log stays in its first home. Every reader, the sweeper and `repair` would need two homes, for an event that is rare and has an operator. The old home could also not go until the next snapshot. |
| How do processes follow? | They exit, and their supervisor starts them again. | Changing the client inside a running process. The old one is in every task. |
| What stops them? | A final manifest, which has the kind of a mirror's. No process can take it for the home's, and it leads a new process to the new home. | A manifest that names another home, which each reader of it would have to check |
| Can two commands run at once? | The term's seal names a successor that is in the final manifest, so all copy the same bytes. | A random successor. A slow command would then overwrite the seal of a term that had begun at the new home. |
| Which term follows the seal? | One that no gatherer has. | The first seal that is found. Its term may have sent early tides to the mirror that never counted. |
| Twins | Stored before the database is stopped | Left to the sweeper, which would raise an alarm for each |

**Rule M7 stays, and has a cost.** Mirrors follow a home that was rolled back, and so delete what may be the only newer copy. Refusing while a mirror is ahead is not enough, since the home's
generation soon passes it. It would take a mark in the mirror that only `places set` removes, and that is not built. The manual says to promote before any compactor runs on a home that went back.

## Results

`experiments/promotion.py` has three stores with S3's latencies, a replica in London and one in Sydney, and about 50 writes a second. The command runs in London.
These are three runs of each kind, in a debug build, on a machine with a load of over 100.

| | The command | London saves again | Sydney saves again | Saved writes that are lost |
|---|---|---|---|---|
| The home answers | 7.3 to 8.6 s | 9.7 to 11.5 s | 11.8 to 13.4 s | None of 6,498 |
| US-East's store is killed | 3.1 to 3.3 s | 4.7 to 4.8 s | 7.1 to 8.5 s | None in two runs. In the third, 7 from the last 0.15 s. |

The times count from the start of the command. Both targets are met at this size.

## The model

[The model](../testing/models/mirrors/promotion.py) now has the move in the form that was built. It passes 600 runs, of which 274 move the home with two commands at once and then destroy the old one.

| Switch | First failing seed, and what breaks |
|---|---|
| `no_final_manifest`, `any_seal_ends`, `early_tides_stay` | 6: a reader applies a tide that does not count. |
| `standby_ignores_final` | 194: the same |
| `random_successor`, `reader_ignores_final`, `old_home_forgets` | 7, 11 and 11: a reader that is behind believes that it is current. |
| `unsealed_logs`, `segments_left` | 6: a saved write is lost. |

## Random runs

The kind `promotion` races and interrupts the command while requests, mirrors and processes fail, and then finishes or undoes it. The oracle follows the home as it moves.
A quarter of the runs destroy the home and force a promotion, whose database must have exactly the rows of the tide that the command names.
Seeds 0 to 399 pass. An earlier sweep met one known issue, a late start while a far replica gathers.
The first runs left the compactors far from the new home, and [found a bug](bugs/stand_in_keeps_a_far_compactor_out.md). They now move them, as the manual says.

## Not checked

No random run promotes a mirror that has forgotten something. Nothing was run at full size, where a forced promotion must store every file again.
