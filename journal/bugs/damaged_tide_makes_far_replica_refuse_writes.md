# A damaged tide or seal made far replicas refuse writes

**How it showed.** In `needless-repairs` 4403, with objects damaged in place of lost, healthy replicas in Sydney twice said `not_ready` for up to 2 s (K6, L6).
Once a tide had been damaged just before its gatherer was killed, and once the seal of a takeover. Each was put back from its copy within 0.8 s. No answer was wrong.

**Cause.** A reader that found damaged bytes sent nothing for about a second, however soon the slot was put back. It also took each such GET for a sign of congestion,
and halved its window, down to two slots. A far reader then needed several long round trips to catch up. With the silence of a takeover, that was more than the 3 s of rule W7.

**Fix.** Within 4 s of its last tide, a reader of tides asks for a damaged slot again after about 0.2 s, and keeps its window (`log/src/tail.rs`).
After that time, while the store throttles it, and in a replica's log, it backs off as before.

**Tests.** `a_damaged_tide_just_before_a_takeover…` and `a_damaged_seal_of_a_takeover…` in `testing/sim/tests/scenarios/damage.rs`. Without the fix, replicas refuse writes in 2 and 7 of their 36 seeds.
The greatest age that a replica reported fell from 3.3 to 2.95 s in the first, and from 4.5 to 2.2 s in the second. So the first has little margin:
a far replica can still refuse writes for a moment if its requests are slow as well.

**Cost.** For at most 4 s, a damaged tide is read, and its alarm is raised, up to five times as often. Nothing changes while no bytes are damaged.

**Found by** the check of the promises.
