# `export` and `verify` never ended beside a bucket that was half a second late

**Found by** an independent test of the tools.

**How it showed.** In a quorum with steady writes, those commands ran for minutes on one row, and said nothing. With a delay of 1.5 s the history's commands did the same, since they read fewer tides a second than the gatherer made.

**Cause.** A walk of the tides ended only at a slot that all places lacked, with its twin. By the time that the slow place had been asked for both, the gatherer had filled it.

**Fix.** A reading that has lasted a second lists the tides of all places once, and ends after the last that is listed. A first version listed only beside a place that counted as late, and this one did not.

**Tests.** `an_export_of_a_busy_database_ends_although_its_link_to_a_place_is_slow` in `admin`, `fixed/commands_never_end_beside_a_slightly_slow_bucket.py` and `fixed/history_commands_fall_behind_beside_a_slow_bucket.py`.

**Cost.** Two listings in each place for such a reading, which goes on meanwhile.

**Left.** During a move, or while a place that answers reads cannot be listed, a reading has no such end.
