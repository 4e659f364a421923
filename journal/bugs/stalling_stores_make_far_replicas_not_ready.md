# Replicas refused writes as `not_ready` while a quorum's stores kept stalling

**How it showed.** A benchmark of 120 replicas stopped each store for up to 0.6 s at a time. An unreleased build refused 371 writes, and `3a2dad47` up to 23. [The runs](../one-budget.md#on-real-processes) have the figures.

**The cause.** A replica takes writes only within 3 s of a pull (W7a). A pull dates from when its probe was sent, and counts only once the tides before that slot have been read and proven.
With a stall in each step, a 404 counted up to 3 s after it was sent, although tides kept coming. The new build also made proofs and checks wait for a turn.

**The fix.** They wait for no turn, which left 4 refusals. And while a replica's answers keep coming late, any tide stands in for a pull, if a true one came within 3 s before it. That was already so for a term's first tide (W7e).
To let readers ignore the fleet's shortage did not help.

**The test.** Two runs of that benchmark had 3 and 9 pulls over 3 s apart, and no refusal. No scenario shows the bug yet. `a_tide_stands_in_for_a_pull_only_soon_after_one` tests only the bound.

**The cost.** Such a replica takes writes for up to 6 s after a true pull, and not 3. One that gets no tides still refuses after 3 s. The pulls are no sooner.

**Who found it.** A run of the benchmark before the release.
