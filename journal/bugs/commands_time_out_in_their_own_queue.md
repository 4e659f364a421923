# `verify` said that no bucket answered, on a busy machine

**How it showed.** In the mix `short-quorum`, on a loaded machine: "the bucket cannot be reached: no answer in 4s", while all three buckets answered.

**The cause.** `verify` begins up to a thousand reads at once, in each place. A request's 4 s include its wait for the CPU and for a connection. One read that timed out in two places ended the command.

On a stopped quorum with 1,200 slots, the debug program needed 0.9 s of CPU. It failed when it was let run for 10% or 3% of each 100 ms, and passed at 50%.
We first suspected slow stores, for which a client opens few connections. But it passed with all three stores paused for 0.8 s of every 0.9 s.

**The fix.** `verify`, `export`, `repair` and the commands that read the newest tides repeat a read that fails, until none at all has been answered for 10 s. For 10 s after a failure, only 32 reads are in flight, so that the queue does not form again.
So they also outlast a short outage of every bucket. They say so on stderr, and `export` says every 5 s when it waits for a gatherer. Writes are not repeated, and nor are the reads of `status`, which should fail quickly.

**Not chosen.** A lower fixed limit would slow every command that is far from a bucket. To run the whole command again would throw away minutes of work, and build the same queue.

**The tests** are `commands_outlast_the_queue_of_their_own_reads` and `commands_outlast_a_short_outage_of_all_places_at_any_step`.

**The cost.** A command whose buckets are really gone fails 10 to 20 s later.

**Found by** the fault tests.
