# `export` and `snapshot create` succeeded without writes that only a slow bucket had

**Found by** an independent test of the quorum.

**How it showed.** One bucket forgot its last second, and the other holder of two writes answered in 1.3 s. The backup lacked both.

**Cause.** A command's store took two places' word for an absence as soon as the third was late, or had failed once. It never asked [the one judge](../quorum-outages.md) whether that place was down.
The same mistake was in the reading of files, which never asked a late place for the last copy. An export also excused a missing segment as soon as any place had been late.

**Fix.** Each request of a command waits for the third place until that is down, unless both others have the object (rule Q2f). An earlier attempt made the commands too slow beside a dead or very slow bucket. The time is now found here:

- A place that is left out still gets trial requests. They keep its outage on record, so the 2.5 s are paid once.
- `snapshot create` no longer waits for the check after each absence. It collects those, as `verify` did, and reads again if one fails.
- `verify` still leaves a late place out, and names it as unchecked. If it then finds a problem, it runs again and waits.

A walk that waited at each free slot [would not end](commands_never_end_beside_a_slightly_slow_bucket.md), so a listing says up to which slot it must wait.

A first version kept the request to the last place unpolled while it sent another. The second then waited for the first one's check of identity. `an_export_does_not_wait_for_the_places_of_a_move_that_has_ended` caught that.

**Tests.** In `admin`: `an_export_and_a_snapshot_have_the_writes_that_only_a_slow_place_has`, `an_export_has_the_tides_and_files_that_only_a_slow_place_has` and `an_export_of_a_busy_database_ends_although_its_link_to_a_place_is_slow`. Also `fixed/export_leaves_out_a_slow_bucket.py`.

**Cost.** Beside a dead bucket a command waits up to 2.5 s more, once. Beside one that answers within 2.5 s, each step that finds something absent takes as long as that bucket does.
