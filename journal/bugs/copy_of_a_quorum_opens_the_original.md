# A quorum's copy opened the original

**How it showed.** Given only the copies' URLs, `verify` checked the original, and servers wrote to it.

**Cause.** The places came from the manifest, even if none of them had been given. A copy of one place was also accepted as a new place.

**Fix.** The copies are refused by [the check at every start](../identity-and-order.md). `places set` stores their own URLs by one swap among them. A new place may have no slots or votes.

**Tests.** [The script](../../testing/known-bugs/fixed/copy_of_a_quorum_opens_the_original.py), and `a_copy_of_a_place_does_not_join_a_quorum`.

**Cost.** One more step. A copy from the time of a move cannot be used.

**Found by** an independent test of the engine.
