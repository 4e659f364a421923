# A client skipped a replica that had just recovered

**How it showed.** It gave stale answers for up to 4 s after a paused replica had resumed, and for 1 s after a stale one was fresh again.

**Cause.** A stale read left out a replica that was silent in the last 4 s, or stale in the last second.

**Fix, for a silent replica.** After such a read, one request for `/readyz?for=reads` waits at that replica in the background, and is repeated every 250 ms if it fails.
A short probe within each read was rejected: while a region is down with its bucket, every read would take 250 ms in place of one.

At first that request was for `/readyz`, which is about writes. After a pause of over 2 s, a replica was fresh in 0.4 s, and the client saw it ready after 0.75 s.

**Fix, for a stale replica.** It is asked again as soon as it has answered. Only one read at a time does so within the second.
If all did, replicas that are stale because they are overloaded would each get every read.

**Tests.** For every library: `test_a_silent_replica_delays_one_stale_read…`, `…was_stale_before` and `…before_it_takes_writes`.
The script of this name failed 12 runs of 12 with `/readyz`, and none of 120 with `/readyz?for=reads`.

**Cost.** One more timer. While answers are stale, a client sends a dead replica four probes a second. The blocking Python client uses a thread for that.
While all replicas are stale, a program that makes one read at a time waits for a round trip to each replica in every read. It used to do so once a second.

**Left.**

- A replica that failed a repeated read is left out for a second, since such a failure can be slow. `…failed_one_before` shows it.
- Concurrent reads do not wait for the one that is asking a stale replica.
- No read waits for the background request, since it would then wait for a dead replica too. With a pause of only 1.6 s, and a read just after it,
  the script failed 3 runs of 96 on an overloaded machine. That race is the likely cause, but none of 270 traced runs failed.

**Found by** a review of the promises.
