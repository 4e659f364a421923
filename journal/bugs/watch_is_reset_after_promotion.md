# A promotion dropped the kept tides

**How it showed.** A watch got `reset`, and `changes` refused a span within `keep`.

**Cause.** Only the tides after the snapshot were copied.

**Fix.** The kept tides that the mirror lacks are copied too, most of them before the database stops.

**Tests.** [The script](../../testing/known-bugs/fixed/watch_is_reset_after_promotion.py).

**Cost.** Two listings of the tides while the database is stopped.

**Found by** an independent test of the engine.
