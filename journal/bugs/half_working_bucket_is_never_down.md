# Takeovers and commands crawl beside a bucket that fails most requests

**Found by** an independent test of [the fix of a forked history](slow_bucket_forks_the_history_at_a_takeover.md), which causes it. It is open.

**How it shows.** One bucket of a quorum answers 90% of its requests with 503. A takeover takes 10 to 14 s, strong reads return after 26 to 31 s, and `export` takes 55 s or more. `8e67f48d` needed 6 s, 8 to 11 s, and 12 s.

**Cause.** A bucket that answers other requests of a kind is not down, so each decision waits for its own answer, for up to 10 s.

**Why the fix stays.** Without it, a bucket with 10% of 503s was left out, and saved writes were lost. Retries that do not back off might shorten the wait. That was not tried.

**Test.** `testing/known-bugs/quorum/commands_and_takeovers_crawl_beside_a_half_working_bucket.py` is expected to fail.
