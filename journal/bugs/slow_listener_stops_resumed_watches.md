# One slow listener stopped the other resumed watches

**How it showed.** A fast listener got 0 of 300,000 changes, while a slow one caught up at the same replica.

**Cause.** The slow one's round held most of the memory for keys. A round that did not fit was dropped, and fetched again at the same size.

**Fix.** A round grows only while it leaves as much memory as it takes, and otherwise [ends at a key](resumed_watch_on_long_keys_passes_memory.md). Small reservations are always granted, so no number of slow listeners stops another. After such a round the watch reads a quarter as much, and doubles that again. That is a new adaptive rule: without it, each few kB of keys would cost a download of 2 MiB.

**Test.** `fixed/slow_listener_stops_resumed_watches.py`. The fast listener needs 5 s.

**Found by** an independent test of the limits.
