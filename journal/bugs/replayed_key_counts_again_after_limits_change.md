# A replayed key counted again after its new token's limits changed

**How it showed.** A write was saved with one token, replayed with its replacement, and counted again once that had other limits.

**Cause.** A replay stored nothing, so the replacement's token had no copy of the receipt. Also, a second customer did not renew the copy that unlimited tokens look for, so it expired early.

**Fix** (`replica/src/write/keyed/copies.rs`). No attempt is answered from a receipt until both its token and its limits have a copy. Every write stores its copies for others anew.

**Tests.** `fixed/replayed_key_counts_again_after_limits_change.py`, also with `CASE=expiry`.

**Cost.** The first replay after a change waits for a tide, or at the key's home for a segment. A plain key's new copy lasts for a whole `remember`.

**A second case.** A replica that lacked the copy's tide answered `key_reused` from a notice (`fixed/lagging_replica_calls_a_replayed_key_reused.py`). While one of the key's own rows is empty, a receipt now refuses only after a drain. Such a refusal takes as long as a strong read, and is a timeout while those fail.

**What no rule fixes.** If the token and the limits both change between two answered attempts, the requests are exactly those of two customers, and both must count.
Only an equal `name` links them, and then the second is refused.

**Found by** an independent test of [the earlier fix](key_counts_twice_after_limits_change.md).
