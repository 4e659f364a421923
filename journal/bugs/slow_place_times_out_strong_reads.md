# One slow place timed out strong reads elsewhere

**How it showed.** London's bucket answered late, and strong reads in the other regions took over 5 s. With that bucket down they took under 2 s.

**The cause.** A log that stops pushing is passed only by a search, which waits for a slow place (rule Q2c). A read first waited for the search in progress, and then for its own.
The first guess, that the place never became silent, was wrong.

**The fix.** If a strong read's search takes over 0.7 s, a tide asks the log's owner for a segment, as with one bucket. Its floor ends the drain, and needs no answer of the slow place.
A healthy search of an idle log takes one round trip, so the timer allows two.

**The tests.** `strong_reads_do_not_wait_for_a_slow_place`, and `testing/known-bugs/fixed/slow_place_times_out_strong_reads.py`, which showed it only on a busy machine.

**Cost.** While a place is slow, each idle replica stores a segment for each drain.

**What is left.**

- A dead replica's log still needs the search, until it is retired.
- If the gatherer's own place becomes slow, it begins a term in another. Its seals wait for the slow one, often for two answers, while the tides have stopped. With a delay of 0.9, 1.5 and 2.2 s,
  the slowest strong read took about 4.8, 5.5 and 8.5 s in the simulator, and a write was refused in one run of four at 0.9 s. `strong_reads_are_in_time_when_the_home_becomes_slow` is expected to fail.

**Found by** an independent test of the quorum.
