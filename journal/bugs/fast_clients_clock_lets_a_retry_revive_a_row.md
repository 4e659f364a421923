# A client's fast clock let its retry bring a deleted row back

**Found by** an independent test of the clients.

**How it showed.** A client's clock was a minute ahead, and its replica was paused at its first write. The row was deleted 4 s into the call, and the retry brought it back. The same happened to a client whose clocks had gained some seconds since its last write.

**Cause.** The key was dated after the delete. If `/readyz` gave no answer, a library used its own clock, and had to keep that key. And a time that a replica had told never grew old.

**Fix.** In all three libraries, the first key waits for a replica's answer, as one after a sleep did already. The special cases for that are gone. A time that was told over 30 s ago is asked for again.

An independent test of that fix found that a slow answer then confirmed the old time, since it did not contradict it. An old time is now dropped (`a_slow_answer_does_not_confirm_an_old_time`).

**Tests.** `test_no_first_key_is_sent_while_the_replica_is_silent`, and `the_time_must_be_told_again_after_a_while` in `client`. Also `fixed/idle_clients_drift_lets_a_retry_revive_a_row.py`.

**Cost.** A write after 30 s without one first asks `/readyz`. If no replica answers, such a write is never sent, and ends as refused where it ended as unknown.

**Left.** Clocks that gain over 3% can still date a key more than a second late.
