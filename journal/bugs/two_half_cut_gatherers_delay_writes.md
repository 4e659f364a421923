# Two gatherers that are half cut off in a row delay writes by 11 to 15 s

This bug is **still open**. [A shorter stagger and a wider first window](far_gatherer_keeps_the_work.md) left 11.5 s, in one run on a busy machine.

**How it shows.** In `testing/promises/run.py --mix flapping --seed 4523`, and in the script `deadlines/two_half_cut_gatherers_delay_writes`, which is expected to fail. No answer is wrong.

**Cause,** from the record. The first takeover takes 4.5 s. The far successor begins on the backlog with a small window, and has read little when it loses its reads. Replacing it takes 4.7 s more.
A compactor that has recovered meanwhile still stays out for 15 s.

**Why it was left.** Most of the time is the two waits before a gatherer is replaced. Shorter ones would also replace gatherers that are only slow, as in
[an earlier bug](one_slow_read_causes_a_takeover.md).

**Found by** the check of the promises.
