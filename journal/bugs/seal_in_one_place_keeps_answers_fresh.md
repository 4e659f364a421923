# A quorum's answers lacked saved writes and were not `stale`, after a seal in one bucket

**Found by** a review of the design. An independent test of the core reproduced it on real processes.

**How it showed.** A gatherer has died with its seal in one bucket, and its successor's seals are slow. The replica goes on saving in the other two buckets. No tide has those writes, and none reports a lag.

**Cause.** A log's reader took any seal to mean that nothing more is saved, and counted the log as read to its end from then on. After each failed attempt to seal, it also counted the log as read just then.

**Fix.** Only seals in every place that answers mean that. With fewer, the log counts as read up to the probe that met them, so the tides report the lag (rule R2d).

**Tests.** `fixed/partly_sealed_slot_keeps_old_answers_fresh.py` and `answers_are_stale_while_a_replica_saves_past_a_seal_in_one_place`. The planted bug is `one_seal_ends_the_lag`.

**Cost.** Answers are `stale` if a log stays partly sealed for over 1.5 s.
