# A refused checked delete blocked writes with `if_exists` for a minute

**How it showed.** The writes timed out for 61 s beside an unrelated dead replica, and for 12 s beside an idle one.

**Cause.** An intent lasted until the tidemark had passed it, and any log can hold the tidemark back.

**Fix.** An intent ends when the `oldest_seen` of its own log has passed it. The segment that says so follows the delete's, so the delete is decided by then. [The model](../../testing/models/intents.py) passes with that rule, and fails if another log's is used.

**Test.** `fixed/refused_delete_blocks_writes_for_a_minute.py`.

**Cost.** None. A waiting write no longer has other logs sealed.

**Left.** A write that has waited at the deleter's own replica since before the intent still prolongs it, for up to 30 s.

**Found by** an independent test of what the core does with rows.
