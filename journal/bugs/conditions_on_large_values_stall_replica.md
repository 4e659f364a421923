# Conditions on large values stalled a replica

**How it showed.** 32 writes with 16 `equals` tests of 64 kB each made other clients' small writes wait over 3 s, or fail.

**Cause.** Values that differ as text were parsed under the lock of the replica's state.

**Fix.** Beyond 1 KiB, they are compared without the lock, each in its own turn of the CPU's queue. The verdict stands while the register has the same text, which is checked under the lock. The slowest small write took 0.4 s.

**Test.** `fixed/conditions_on_large_values_stall_replica.py`.

**Cost.** Such a condition waits for a turn.

**Found by** an independent test of the limits.
