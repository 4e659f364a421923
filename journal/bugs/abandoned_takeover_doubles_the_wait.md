# An abandoned takeover makes a quorum's replicas wait twice (open)

**How it showed.** With no compactor left, a replica took no writes 10 s after all faults had ended. The next term began only after 8 to 9 s.

**The cause.** A standby had sealed the term, and had then died or given up. A replica reads the votes only after its own timeout of over 3 s.
In one run it found a term that was chosen and never published, and waited again for that term's first tide. In another it found a promise, and waited 2 s for that swap to finish.

**An attempt.** A reader whose next slot had had a seal for 1.5 s read the votes, and learned of a chosen manifest. The wait for a rival's swap counted from when the process first saw that ballot.
`a_quorum_keeps_its_history` then passed. But seed 11 of `a_quorum_survives_many_takeovers…` missed the 10 s, with a restarted replica behind a tide that only one place had.

**No test.** It showed only with the timing of [the attempt to prove tides by their twins](paused_gatherer_passes_its_seals_twin.md), in seeds 0 and 18 of those two scenarios.

**Found by** the simulator's random runs.
