# Ten seconds of large values took over 10 s to show

**How it showed.** Ten replicas took writes of 64 KB for 10 s, with no fault. A strong read first succeeded over 10 s after the last of them, and later with each further replica. That breaks P5.

**Cause.** Only two tides of 4 MiB could be in flight, which carried 21 MB a second. Each replica took 32 MiB of writes, however long those had waited.

**Fix.** More tides are in flight, and each log has [a window](../flow-control.md) that follows what the tides carry.

**Tests.** `fixed/large_values_converge_late`, and the scenarios in `backlog.rs`.

**Found by** a search for the load at which the system gives out.
