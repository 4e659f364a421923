# A far replica took over in a quorum although near ones were healthy

**How it showed.** With both compactors dead, a replica in Sydney gathered, and writes took seconds longer to show.

**The cause.** A replica's wait grew with the distance to its own bucket. In a quorum that is the same for all.

**The fix.** The random part of the wait is split in thirds, by the order of the places.

**The test.** `a_replica_beside_the_first_place_succeeds_the_last_compactor` failed three of six seeds.

**The cost.** If the first region is lost with the last compactor, the takeover begins up to 0.5 s later.

**Found by** an independent test of the deadlines.
