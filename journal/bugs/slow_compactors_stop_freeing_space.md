# Slow compactors free no space for a minute or more

**Found by** an independent test of the one budget. `3a2dad47` has it too. It is open, and the cause is not known.

**How it shows.** The compactors' requests are 0.6 to 0.9 s late, and a replica gathers. The bucket gains about 70 objects a second. The count fell once in a run of 130 s, so it may be bounded.

**Test.** `testing/known-bugs/stops/slow_compactors_stop_freeing_space.py` is expected to fail, but need not. After the sweeper's [later fix](late_answers_at_the_compactor_fill_the_bucket.md), the count levelled off at about 1,400 objects in five runs of six.
