# An abandoned takeover made a quorum's replicas wait twice

**How it showed.** With no compactor left, a replica took no writes 10 s after all faults had ended. The next term began only after 8 to 9 s.

**The cause.** A standby had sealed the term, and had then died or given up. A replica reads the votes only after its own timeout of over 3 s.
In one run it found a term that was chosen and never published, and waited again for that term's first tide. In another it found a promise, and waited 2 s for that swap to finish.

**An attempt.** A reader whose next slot had had a seal for 1.5 s read the votes, and learned of a chosen manifest. The wait for a rival's swap counted from when the process first saw that ballot.
`a_quorum_keeps_its_history` then passed. But seed 11 of `a_quorum_survives_many_takeovers…` missed the 10 s, with a restarted replica behind a tide that only one place had.

**The fix.** A standby reads the votes once in each silence of over 1.4 s, whether or not it has seen a seal. It publishes a manifest that is chosen.
Its wait for a rival's swap counts from when the process first saw that ballot. So both waits pass during the replica's own timeout.

**The test.** `an_abandoned_takeover_does_not_make_the_replicas_wait_twice`. A replica gathers after at most 5.0 s, where it took up to 6.7 s.

**The cost.** Six GETs for each process in each such silence.

**Found by** the simulator's random runs.
