# A replica whose log had ended saved writes into an emptied place

**How it showed.** The link between US-East and Sydney was cut, and Sydney's replica was paused. Its log was sealed in US-East and London. London was then emptied.
The replica went on, stored segments in Sydney and London, and called writes saved for 4 s. All of them were lost, with no alarm.

**Cause.** Nothing checked a place before its answer to a segment's PUT counted. The replica waited until it had pulled again, but that check took the 404s and manifests of two places,
although one of them had been emptied.

**Fix.** [Every entry needs a lease, and every absence a later check](../quorum-fences.md). The same rules close two known issues: a replaced gatherer that passed its seal within 3 s of an emptying,
and a takeover that trusted a check of a second before.

**Tests.** `a_replica_that_returns_saves_nothing_through_an_emptied_place` in the simulator, and those in `places/src/quorum/fence/tests.rs`.

**Found by** an independent test, on real processes.
