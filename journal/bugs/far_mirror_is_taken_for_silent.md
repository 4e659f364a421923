# `export` called a far mirror silent, and missed a rollback

**Found by** an independent test of the tools.

**How it showed.** A mirror 300 ms away held the 7,000 tides of the default `keep`. `export` warned that it had not answered, and wrote a backup without 20 saved writes that only the mirror had. From 30,000 tides on, no process could start.

**Cause.** The 3 s, or 10 s, in which a place must answer covered the whole comparison: every page of the mirror's listing, and the requests to the home too.

**Fix.** Only the mirror's own requests use that time up, and each page of a long listing renews it.

**Test.** `a_far_mirror_with_many_tides_is_not_taken_for_silent` in `admin`. It replaces the script `many_tides_in_a_mirror_stop_every_start`, which took minutes.

**Cost.** Each start still takes a round trip for every 1,000 tides in the mirror, and is no longer cut short.
