# A forced promotion lacked all writes since the compactor had died

**How it showed.** With no compactor, a replica gathered for 30 s, and then the home was lost. The healthy mirror lacked 170 to 200 saved writes, where a second's are allowed.

**The causes.** A forced promotion stops at the mirror's first gap. Only the gatherer that had failed to send a tide knew of that gap, so one tide in flight at its death hid all later ones until the next snapshot. A mirror that was added during a term had such a gap too.
And the shipped policies let no replica store a tide in a mirror.

**The fix.** A term asks each mirror for the tides between the snapshot and the first that it sends there, newest first, and copies those that are missing. `mirror-replica.json` allows the PUTs of tides, and is for the replicas of every region.

**The tests.** `a_mirror_gets_the_tides_that_a_dead_gatherer_has_not_sent`, and the script of this name.

**The cost.** After a takeover, a one-byte GET to each mirror for each tide since the snapshot: about 200, and at most 4,096, four at a time. A replica's credentials can write tides in the mirrors, as they can at home.

**Found by** an independent test of the tools.
