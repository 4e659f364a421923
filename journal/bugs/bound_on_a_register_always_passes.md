# A bound on a register always passed

**How it showed.** A row had the register `load_kg` at 5,000, and the condition `{"counter": "load_kg", "at_most": 100}` was true. An import makes numbers registers, so a capacity check on imported rows never failed.

**Cause.** The test looked only among the counters, and an absent counter is 0. No test compared a register with a bound.

**Fix.** A test of an absent counter is false if the row has a register of that name, and `detail` says so. `at_least` and `at_most` now also take a `register`, and compare it by exact value.

The receipt stores that reason beside the condition's index, so a repeat of the write gets the same `detail`. A new error code was rejected: the released clients would not take it as final.

**Tests.** `each_test_tells_true_from_false` and `a_refusal_and_its_repeat_say_that_a_tested_counter_is_a_register` in the API's tests, `test_each_condition_holds_or_fails` for the clients, and the simulator's runs of the kind `conditions`.

**Cost.** In a row that is too large to cache, a test of an absent counter reads one more block. A program that keeps a register and a counter of one name must create the counter, with `incr` by 0, before it tests it.

**Found by** an application that was built from the manual alone.
