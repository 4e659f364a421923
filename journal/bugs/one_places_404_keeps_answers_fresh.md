# One place's 404 kept a quorum's answers fresh

**How it showed.** A replica saved in two buckets in which the gatherer could not read the logs. Answers lacked its write for 20 s, and were not `stale`.

**Cause.** The gatherer probes one place, and now and then checks the others. It took each 404 for the end of the log, although those checks failed.

**Fix.** While a check has no answer, the log counts as read only until that check began. A check that failed is repeated after the delay of a log's first check.

**Test.** `testing/known-bugs/fixed/one_places_404_keeps_answers_fresh.py`.

**Cost.** Answers are `stale` while a check takes over 1.5 s.

**Left.** Between two checks, one place's 404 still counts.

**Found by** an independent test of the core.
