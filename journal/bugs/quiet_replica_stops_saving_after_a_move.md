# After a bucket was replaced, a quiet replica saved nothing for a minute

**Found by** an independent test of the quorum.

**How it showed.** A third of the quiet replicas saved about 16 writes, and then answered each with 504 until their logs were retired. All buckets were healthy, and `/readyz` was 200.

**Cause.** A log's first segment in the new list is also stored in the old one, as the carrier of the last there. A quiet log sends it up to 10 s later. The move had ended by then, and the old marks were swept, so no place vouched for that PUT and it was retried for ever.

**Fix.** A PUT to a list ends once the owner's manifest shows that the move from there is over (rule Q23b). The snapshot then has every old slot, so nothing needs a carrier. That also ends a PUT of an old slot that was in flight. The owner now deletes its seals through the newest list, since the old one would have refused that for ever too.

To keep the move open until each log has a segment in the new list would have made every replacement up to 10 s longer.

**Tests.** `fixed/quiet_replica_stops_saving_after_a_move.py` and `quiet_replicas_keep_their_logs_and_save_after_a_replacement`. The planted bug is `stores_in_a_list_that_was_left`.

**Cost.** One timer for each segment in a quorum, and no request.
