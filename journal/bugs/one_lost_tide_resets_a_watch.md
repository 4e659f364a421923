# One lost tide reset a watch

**Found by** an independent test of the core.

**How it showed.** A watch that was resumed after 15 s, with a `keep` of 5 minutes, got `reset`. The store had lost one tide that the snapshot covered.

**Cause.** With one bucket, the sweeper deleted a tide's copy as soon as the snapshot covered it. The snapshot cannot stand in, since it forgets deleted rows.

**Fix.** The copy stays as long as the tide. Watches and the history's commands read it if the tide is lost or damaged.
The sweeper's listing skips the kept copies, so that a long `keep` does not hide `copies/turn` behind them.

**Tests.** `fixed/one_lost_tide_resets_a_watch.py` and `a_listing_that_skips_the_copies_of_tides_finds_what_follows_them`.

**Cost.** The kept tides take twice the bytes and objects, and `verify` reads them all. Commands list them, and so does every listing of `copies/` on a store that lists in no order.
