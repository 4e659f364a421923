# Two needless round trips could delay a write during a takeover

**Found by** the scenario `sydney_follows_a_takeover_without_needless_round_trips`, in 5 of 300 seeds.

**How it showed.** A write took up to 2.06 s to show in Sydney, against a limit of 2 s.

**Causes.**

- A far replica's only GET of a tide came about a millisecond too early. The next followed a round trip of 300 ms later.
- A standby's read of the heartbeat was still unanswered when its last one was due. That one then ended up to a round trip after the timeout.

**Fix.** A far reader that does not hedge sends its GET 10 ms later (`log/src/schedule.rs`). A standby leaves out a read that would delay the last (`gatherer/src/signals.rs`).

**Test.** That scenario. Its seeds 16 and 37 failed.

**Cost.** Far replicas usually get a tide 10 ms later, unless the store is erratic.
