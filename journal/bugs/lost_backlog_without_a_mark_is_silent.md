# A lost backlog without a mark raises no alarm (open)

**Found by** a review of the documented limits, which gave each a script.

**How it shows.** While nothing is gathered, a replica saves writes and dies, and the store loses all those segments. Nothing notices.

**Cause.** A mark was stored only after 24 segments, and never while the store throttled.

**Partial fix.** Any saved segment that has waited 2 s for a tide is marked within another second. That costs each such replica a PUT a second.

**Tests.** `the_loss_of_a_whole_short_backlog_raises_an_alarm_even_if_the_store_has_throttled`, and for the other side `a_marked_backlog_survives_the_loss_of_its_last_carrier`.

**Left.** A younger backlog, as in `losses/lost_backlog_without_a_mark_is_silent.py`. A mark may only follow the segments that it vouches for. To close the gap, every answer would have to wait for
a second round trip and [a third object](last_segment_is_lost_with_its_carrier.md), under a key that some stores take only once a second. That was not built.

**In a quorum** the same mark goes to every place, and a sealer reads it beside its listing. It delays no write, but costs three PUTs a second for each replica while no tides come. The test is `the_loss_of_every_copy_of_a_dead_replicas_backlog_raises_an_alarm`.
