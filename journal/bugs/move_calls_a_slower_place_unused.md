# A move called a slower place unused

**How it showed.** About one healthy `places quorum` in eighty failed with "does not answer, or the compactor stores nothing there".

**Cause.** It looked once for the new snapshot in every place, as soon as two had it.

**Fix.** The third gets the usual time for an answer.

**Test.** [`move_calls_a_slower_place_unused.py`](../../testing/known-bugs/fixed/move_calls_a_slower_place_unused.py).

**Cost.** A place that really is unused is reported that much later.

**Found by** the set-up of another test.
