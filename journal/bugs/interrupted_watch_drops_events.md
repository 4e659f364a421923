# An exception from a signal's handler made a Python watch skip events

**How it showed.** A watch that was used again after the exception went on with later events.

**Cause.** Bytes that had left the socket and were not yet parsed were dropped.

**Fix.** A watch that was interrupted while it took bytes connects again from its bookmark. The blocking one first waits without reading, so a signal to an idle watch keeps the connection.

**Test.** `test_an_exception_while_a_watch_takes_bytes_loses_no_event` and `test_a_signal_to_an_idle_watch_keeps_its_connection`.

**Cost.** A few more system calls for each read of a blocking watch.

**Found by** an independent test of the clients.

**A later change to its test.** The test stopped at the row that was written last. A resumed watch may deliver its replica's newest write first, and did so in 5 of 40 runs, with nothing lost. The test now waits for all four rows.
