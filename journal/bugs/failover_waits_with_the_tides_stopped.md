# A quorum's failover waited for a dead place after the tides had stopped

**How it showed.** A bucket was destroyed beside the gatherer, and a write took too long to show: `BehindSession`. Three more scenarios missed their deadlines.

**The causes.** [Twins and the wait for a slow place](../quorum-twins.md) brought each to light.

1. The gatherer ended its term after a second of silence, and only then waited for the place to be down. A standby that wanted to move the term was in the same wait.
   Both left it at once with the same votes, and outbid each other. The tides stopped for 3.9 s.
2. A compactor that had once lost a claim made the next through its background clients. Those had not met the dead place, and waited 2.5 s for it.
3. A compactor was paused between choosing a manifest and publishing it. The standby's claim published that manifest, took it for a sign of life, and waited its whole timeout again.
4. A reader that the sweeper had overtaken looked for adopted copies and their twins, in a term that had not ended. Meanwhile the snapshot that it then went to was swept too.

**The fixes.**

1. The gatherer goes on for 2 s. A place is silent some 0.5 s after its last answer, so it is down by then. The wait is as long as before, but the tides flow during it.
2. The claim uses the clients that poll the manifest.
3. A claim that finds the next manifest of the same epoch is repeated at once, and only once. The compactor had been silent for the whole timeout, and the first claim could as well have won.
4. In the last term the reader looks only at the slot. If it is wrong, it resyncs, which is always safe.

**The tests.** In the same order, each as it was released:
`a_destroyed_bucket_is_replaced_under_load_and_then_another_can_be_lost`, `snapshots_and_sweeps_go_on_with_any_place_down_and_that_place_is_healed_when_it_returns`,
`a_standby_that_was_paused_before_its_seal_begins_no_second_history` and `sydney_joins_and_writes_on_without_its_link_to_us_east`.

**Cost.** A gatherer stays a second longer at a home that is silent, and works through the other two places.

**What is left.** A takeover of higher priority still outbids one that is under way. In 600 random runs of the kind `quorum`, two missed a deadline, against none with 9cd28e54.
In one, a gatherer that moved home collided so with a standby. In the other, a place took one write a second. No write was lost.

**Found by** the simulator's scenarios.
