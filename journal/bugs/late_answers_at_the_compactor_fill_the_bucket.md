# The bucket grew while some of the compactors' reads were late

**Found by** an independent test of [the one signal of shortage](../one-budget.md), before that was released.

**How it showed.** With 40% of the compactors' reads 0.9 s late, a bucket went from 630 to 3,000 objects in 50 s.

**Cause.** The signal counts a process's own late answers. The sweeper then deleted only as fast as a fleet with stretched gaps writes, but the fleet had not slowed down.

**Fix.** Only 503s slow the sweeper. The same holds for the copies to a mirror, which could have fallen behind in the same way.

**Test.** `testing/known-bugs/fixed/late_answers_at_the_compactor_fill_the_bucket.py`.
