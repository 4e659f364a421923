# While every read took 2.5 s, the connection pool collapsed

**How it showed.** In `slow_reads_delay_writes`, saved writes sometimes did not reach the other replica within 45 s. Reads of 2.5 s failed with "no answer in 4s", and a replica
stayed at one tide. Or the gatherer stopped with "most PUTs of tides fail", although only reads were slow.

**Found by** the script of [an earlier bug](slow_reads_end_gathering.md), when it was run again after segments began to overlap.

**Cause.** A slow store gets few new connections, so requests wait for one, and that wait counts towards their timeout. Three rules made the wait grow.

- An abandoned request lost its connection about a second after it was sent, which was before any answer could come. Each timeout and each lost hedge closed one. A replica
  went from 81 connections for tides to 4, which caused more timeouts.
- The oldest request got the next connection, even if it had waited too long to be answered in time. With a long queue, that was true of every request.
- The PUTs of tides waited in the same queue as the gatherer's own reads of tides, and timed out there.

The simulator has no connections, so its scenario with slow reads passed.

**Fix** (`bucket/src/client/pool`). While the store is slow or silent, an abandoned request keeps its connection until its timeout of 4 s. If the oldest waiting read would time
out, the newest goes first. Reads and writes have a queue each, and those that hold fewer connections go first. The limits on new connections are the same.

| Each read takes | Runs | Over 45 s | The others | PUTs that were repeated |
|---|---|---|---|---|
| 2.5 s, before | 16 | 4 | 17 to 36 s | 35 |
| 2.5 s, after | 40 | 0 | 11 to 27 s | 0 |
| 3.2 s, after | 12 | 0 | 21 to 31 s | 0 |

With no limit on new connections at all, six runs took 13 to 23 s. That is five to nine round trips, and more than the 10 s that are promised. So the script stays as an expected failure, with that limit in place of 45 s.

**Tests.** `a_late_answer_costs_its_connection_only_if_other_answers_are_prompt`, `the_oldest_read_goes_first_unless_it_would_time_out` and
`slow_reads_do_not_keep_writes_waiting_nor_slow_writes_reads`. The first two also show that the rules do not act on a healthy store.

**Cost.** One more adaptive rule. On a slow or silent store, an abandoned request holds a descriptor for up to 3 s longer.
