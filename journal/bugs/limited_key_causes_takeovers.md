# A store that limits the writes to a key caused needless takeovers

**How it showed.** On an imitation of Google's store, a new fleet began three terms where one was enough. The end-to-end test [was loosened twice](../busy-keys.md#a-snapshot-every-second) for that.

**The causes.** A standby allowed for the limit only after a 429 of its own. And it allowed for two swaps of the manifest, while the first takeover competes with two claims and the first snapshot.

**The fix.** Google's store and R2 are known by their addresses. A new term gets the time for four swaps.

**The tests.** `testing/known-bugs/fixed/limited_key_causes_takeovers.py` and `googles_store_and_r2_are_known_by_their_addresses`.

**The cost.** On such a store, a standby that dies between its seal and its first tide is replaced 4.8 s later than elsewhere, where it was up to 2.4 s.

**Found by** CI.
