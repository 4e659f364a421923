# A write took over a second to show while a mirror failed

**Found by** the random runs of the kind `mirrors`, in 50 of 2,000 seeds.

**How it showed.** Just after Sydney's mirror began to fail, a write took 1.00 to 1.08 s to show there.

**Cause.** A reader asks its mirror so that the answer is due together with the home's HEAD. It then waited for the whole time that a slow read of the mirror takes, up to 100 ms.
But it began to count when the HEAD was answered, by which time the mirror had already had that time once. Only then did it ask the home for the bytes.

**Fix.** The time counts from the request to the mirror. It is at most 45 ms more than the mirror's fastest answer, so a mirror that has been slow gains little.
That left one failure in 300 seeds, where the mirror answered 404 and the gatherer was in London.
So the mirror is also asked half a local round trip earlier, and for a tide that is due, the home is asked as soon as the mirror has failed. A failing mirror now costs about one round trip to the home.

**Test.** `a_write_shows_within_a_second_while_a_mirror_fails_now_and_then`, in `early_tides.rs`. Seeds 0 to 399 of `mirrors` pass, of which six failed before.

**Cost.** A tide whose local GET is among the slowest 4%, or over 45 ms late, may cross the ocean too. The scenarios still get over 90% of their bytes from the mirror.
