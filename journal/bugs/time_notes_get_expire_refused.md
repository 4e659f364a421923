# A gatherer's notes of the time got `expire` refused

**Found by** an independent test of the core.

**How it showed.** While one replica's clock was over a minute behind, any other replica that restarted refused every `expire`. After all clocks had been ahead and were corrected, all replicas did.

**Cause.** The notes that [an earlier fix](row_expires_early_if_the_gatherer_restarts_after_a_jump.md) stores among the readings of ended logs were taken for readings, and aged by the database's whole uptime.

**Fix.** The replica reads only `Clocks::of_ended_logs`. No other code outside the gatherer's clock reads that map.

**Test.** `fixed/slow_clock_elsewhere_gets_expire_refused.py`. The script of the second case could not show the fix, and is gone: the development store's `Date` stands still after its clock is set back, so that clock stayed wrong. `tools/development_stores_date_stands_still.py` shows that.
