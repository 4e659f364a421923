# A late write that creates a row was refused by every replica

**How it showed.** After restarts and over 256 deletes, a write that was 2 s late got `unavailable` everywhere, until its client read first. If its row had been made anew, it changed the new row.

**Cause.** A replica begins with the 256 deletes that the manifest lists, and knew no more.

**Fix.** It searches the tides that the bucket keeps. See [the design](../one-check-of-a-write.md).

**Test.** `after_a_restart_and_many_deletes_the_kept_tides_decide_each_late_write`.

**Cost.** Up to one GET for each tide since the key's time, once for all writes at a replica, and up to 8 MiB of memory.

**Left.** A write that is older than `keep` is still judged by whether its rows exist, if the list does not reach back to it.

**Found by** a random run of the simulator.
