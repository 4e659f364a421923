# `export` and `verify` failed when a compactor began to replace an emptied bucket

**How it showed.** In the mix `short-quorum`, on a loaded machine: "the database is moving to other places". Nobody had asked for a move.

**The cause.** A command decided once, at its start, whether to read one list of places or two. A move that began later made it refuse.
`snapshot create` and `configure --compact` never read two.

**The fix.** A reader that fails while the list changes begins again, with nothing that it had noticed about the places. So does a `verify` that has found a problem meanwhile, since the new place lacks what the old one had.
A move that is accepted but not published no longer stops a reader: no term begins in its list before that (rule Q22).
`repair` cannot work in two lists, so it waits up to 30 s for a replacement. It repeats only steps that give nothing up, so it still fails if one begins while it mends a log or the tides.
A reader in two lists stops asking the old one once the move has ended. At first it repeated those reads, whose places seem emptied once their marks are swept. An export on a slow link so lost 46 s.

`verify` also said that an emptied bucket "did not answer", and that its mark was "damaged". It now says that the bucket has been emptied or rolled back. It still fails then.

**Not chosen.** To switch lists within one reading. An absence that was read in one list shows nothing in the next, so each step would need its own argument.

**The tests** are `commands_work_at_whichever_step_a_replacement_begins` and `commands_work_while_a_compactor_replaces_an_emptied_place`.

**The cost.** What was read is read again. An export has then seldom copied a file, since it reads the logs first. A command that fails in a quorum reads the manifest once more.

**Found by** the fault tests.
