# A slow own place stalled a resumed watch

**How it showed.** In a quorum whose one place was 2 s slow, a watch beside it needed 23 s to catch up on 20 s of tides.

**Cause.** `unswept::read` waited for the own place with no hedge. It also never asked for a tide's twin.

**Fix.** It asks all places once the own one is late, by the rule for files. If the slots and copies are lost or damaged, it asks for the twins.

**Tests.** `testing/known-bugs/fixed/slow_own_place_stalls_resumed_watch.py`, and `an_old_tide_is_read_around_a_slow_own_place_and_from_its_twin`.

**Cost.** A late tide is downloaded from the other regions too. To find that a tide has been swept takes one more round trip.

**Found by** an independent test of the core.
