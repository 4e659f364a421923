# One slow place timed out strong reads elsewhere

**How it showed.** London's bucket answered late, and strong reads in the other regions took over 5 s. With that bucket down they took under 2 s.

**The cause.** A log that stops pushing is passed only by a search, which waits for a slow place (rule Q2c). A read first waited for the search in progress, and then for its own.
If the slow place was the gatherer's own, it began a term in another. The tides stopped while each step of that waited for the slow one.

**The fix.** If a strong read's search takes over 0.7 s, a tide asks the log's owner for a segment, as with one bucket. Its floor ends the drain, and needs no answer of the slow place.
A healthy search of an idle log takes one round trip, so the timer allows two.

A gatherer keeps a home that is only slow. A log's reader passes over a place for 5 s after three late probes, since at 0.75 s that is never silent, and yet made the gatherer offer its place.

| The home's delay | 0.9 s | 1.5 s | 2.2 s |
|---|---|---|---|
| The slowest strong read in a typical run of the simulator, before | 4.8 s | 5.5 s | 8.5 s |
| A failed attempt: leaving the home only once the next term has its promise | 4.8 s | 5.7 s | 7.3 s |
| Keeping the home | 2.0 s | 2.0 s | 5.1 s |

**The tests.** `strong_reads_do_not_wait_for_a_slow_place`, `strong_reads_are_in_time_when_the_home_becomes_slow`, and `testing/known-bugs/fixed/slow_place_times_out_strong_reads.py`, which showed it only on a busy machine.

**Cost.** While a place is slow, each idle replica stores a segment for each drain. A gatherer with a slow home reads every log in another region.

**What is left.**

- A dead replica's log still needs the search, until it is retired.
- A home that begins to answer about 2 s late looks dead at first, and the gatherer is replaced. `strong_reads_are_in_time_when_the_home_is_nearly_down` is expected to fail.
- At 0.75 s, a read just after the fault took 7.3 s in one run of twelve. That was not traced.

**Found by** an independent test of the quorum.
