# A late answer made a library date its next key early

**How it showed.** An asynchronous program kept its event loop busy for 4 s while a write was in flight. Five seconds later another session deleted a row, and the program then wrote to it. It got `RowDeleted`, with right clocks and no fault.

**Cause.** The libraries took an answer's `clock` as of the moment when they read it. So the next key was dated 4 s early, and its write [looked delayed](../delayed-writes.md).

**Fix.** The replica read its clock between the sending of the request and the reading of the answer. A library keeps its time if that fits, and otherwise takes the nearest that does.

**Test.** `test_a_late_answer_dates_no_key_early`, with each library.

**Left.** A client's very first answer has nothing to be compared with. The libraries of format 4 still have the bug. The refusal is true in both cases: nothing is stored.

**Found by** an independent test.
