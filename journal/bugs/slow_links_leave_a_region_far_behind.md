# Slow links leave a quorum's region far behind (open)

**How it showed.** With Sydney's links slower by 1.0 to 1.15 s, writes took over 10 s to show there in 5 of 7 runs. Before tides were proven by their twins, they did in 1 of 8. The first was a debug build and the second was not, and the machine was busy.

**Cause.** Not traced. By reading, the trust in a place has gaps if its checks are slow.

**An attempt,** which is in the product. After a check that took over a second, the next ones follow every half second. Three of four runs still missed the 10 s, again with a debug build on a busy machine.

**Test.** `testing/known-bugs/quorum/slow_links_leave_a_region_far_behind.py` is an expected failure.

**Found by** an independent test of the quorum's fixes.
