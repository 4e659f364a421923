# A client skipped a replica that had just recovered

**How it showed.** It gave stale answers for up to 4 s after a paused replica had resumed, and for 1 s after a stale one was fresh again.

**Cause.** A stale read left out a replica that was silent in the last 4 s, or stale in the last second.

**Fix, for a silent replica.** After such a read, one request for `/readyz?for=reads` waits at that replica in the background, and is repeated every 250 ms if it fails.
A short probe within each read was rejected: while a region is down with its bucket, every read would take 250 ms in place of one.

At first that request was for `/readyz`, which is about writes. After a pause of over 2 s, a replica was fresh in 0.4 s, and the client saw it ready after 0.75 s.

**Undone, for a stale replica.** Asking it again at once [made every read of an outage visit every region](every_read_of_an_outage_visits_every_region.md).

**Tests.** For every library: `test_a_silent_replica_delays_one_stale_read…` and `…before_it_takes_writes`.
The script of this name failed 12 runs of 12 with `/readyz`, and none of 120 with `/readyz?for=reads`. After the undoing, it passed 40 runs of 40.

**Cost.** One more timer. While answers are stale, a client sends a dead replica four probes a second. The blocking Python client uses a thread for that.

**Left.**

- A replica that was stale, or failed a read, is left out for a second. `…was_stale_before` and `…failed_one_before` show it, as expected failures.
- No read waits for the background request, since it would then wait for a dead replica too. With a pause of only 1.6 s, and a read just after it,
  the script failed 3 runs of 96 on an overloaded machine. That race is the likely cause, but none of 270 traced runs failed.

**Found by** a review of the promises.
