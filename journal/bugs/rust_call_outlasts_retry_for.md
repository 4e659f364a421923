# A call in Rust outlasted `retry_for`

**How it showed.** With `retry_for` of 1 s and `timeout` of 10 s, a call to a paused replica took the whole timeout.

**Cause.** The time was checked only between attempts.

**Fix.** A call has a deadline, by the rules of the other libraries. The default `retry_for` grows to three times `timeout`, so a program that only set a long `timeout` keeps it.
The field stays a `Duration`, and the default is marked by one nanosecond: an `Option` would break every program that sets it.
The commands retry for 2 s with a timeout of 5 s, so they keep the old rule through `finish_attempts`. So does the benchmark's load.

**Tests.** `test_an_attempt_ends_with_retry_for` and `a_long_timeout_extends_only_the_default_retry_for`.

**Cost.** A write that is cut short ends as unknown.

**Found by** a review of the promises.
