# A write that a delete overruled was not reported, if its replica had been busy

**How it showed.** In the script `overruled_write_is_not_reported`, where 40,000 operations come between the write and the delete.

**The cause.** A replica kept its writes whole until the tidemark had passed them, but only up to 8 MiB.

**The fix.** It now drops a write once a tide includes it, and keeps about 56 bytes for each operation: a hash of the row's key, and the write's place in the log.
The size of keys and values no longer matters.

That record has a limit too, since a log that waits for `repair` holds the tidemark back for any time. It is a tenth of `--memory` and at least 32 MiB, or 600,000 operations.
Beyond that the oldest are forgotten, with a warning that names them. The alternative was to refuse writes for the sake of a log line.

**The test** is the scenario `an_overruled_write_is_counted_although_its_replica_has_been_busy_since`.

**The cost.** One more insertion into a tree for each operation, and up to 32 MiB in place of 8. Neither was measured.
