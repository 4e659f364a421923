# A handover left nobody gathering for two to four seconds

**How it showed.** Random runs, such as `faults` 1000000118 and `partial` 1000000302: a strong read timed out. It has no script.

**Causes.** A compactor that had asked a replica to stop still allowed it the second that an idle gatherer takes between tides. If the replica stopped between
the two PUTs of a tide, it allowed that twice. And a compactor that lost most of its requests for the manifest passed the rehearsal by luck, and then could not begin its term.

**Fix.** A replica that was asked, and has caught up, gets no such time. The rehearsal also reads the manifest eight times.

**Tests.** `a_handover_in_an_idle_database_takes_no_longer_than_in_a_busy_one` and `a_compactor_that_rarely_reaches_the_manifest_asks_for_no_handover`.

**Cost.** Eight reads of one byte in each rehearsal. A compactor makes one at most every 2 s, while a replica gathers or it stays out itself.

**Found by** a random simulation.
