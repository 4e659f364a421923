# Late tides tripled the reads of a quorum

**How it showed.** With 300 replicas, a paused gatherer raised the GETs from 43,000 to 138,000 a second, and delayed writes by 7 s. Stalls and a lost region nearly tripled them too.

**The cause.** Readers asked two or three places about every slot that might exist, most of all when a new term began. The gatherer read a log in three places for seconds once another place had been first with one segment.

**The fix.** Only the first free slot is worth a far request, and an overdue one is probed five times a second. The three-fold reads end when the named place has a segment again. In a shortage, a home that is awaited gets 8 s before it is sealed.
[The entry on waiting readers](../waiting-readers.md) has the counts, and the attempts that failed.

**The tests.** The scenarios of `waiting_readers`, and `a_home_that_is_late_in_a_shortage_is_sealed_much_later`.

**The cost.** A reader finds an overdue tide up to 0.2 s later. In a shortage, a write that is resent from a dead replica waits up to 8 s for its seal, where it waited 2.

**What is left.** A pause still raises the reads by half for a second, and stalls double them.

**Found by** independent runs at full size.
