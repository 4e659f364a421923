# A promotion could freeze a home that had just become a quorum

**How it showed.** Only in the code, and then in the test below.

**Cause.** The checks came before the copying, and the swap took whichever manifest it found.

**Fix.** The manifest that is swapped is the one that is checked.

**Tests.** `of_a_promotion_and_a_move_to_a_quorum_exactly_one_takes_effect`.

**Cost.** None.

**Found by** a reading of the code for shared causes.
