# A Python client could date a first key decades ahead

**How it showed.** By reading, and then in a test that switches threads at the one moment. It was not seen in a real run.

**Cause.** The first reading of a replica's clock was stored in two steps. A thread that came between them took the whole wall clock for time that the machine had slept.

**Fix.** The reading is one value.

**Test.** `test_a_thread_never_sees_half_of_the_first_reading`.

**Cost.** None.

**Found by** an independent test of the clients.
