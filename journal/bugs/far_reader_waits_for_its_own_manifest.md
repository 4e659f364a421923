# A far reader waited for its own place to get a new term

**How it showed.** During a move, a write took 3.2 s to show in Sydney. The limit is 3 s.

**The cause.** At a seal, a reader read only the manifest of its nearest place. The new gatherer's PUT there met a conflict, and so took three round trips. London had had the manifest for 0.85 s by then.

**The fix.** The reader also reads the manifest of its witness, in the background.

**The test.** `a_destroyed_bucket_is_replaced_under_load_and_then_another_can_be_lost` showed it at seed 5.

**Cost.** One conditional GET every 150 ms from each reader, while its next slot has a seal. That interval keeps a far reader's dozen probes from sending one each.

**Found by** that scenario, after a change to the readers had shifted its timing.
