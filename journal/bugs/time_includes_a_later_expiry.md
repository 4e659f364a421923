# `--at` a time lacked rows that expired up to a second later

**How it showed.** A restore to half a second before a row was seen to go lacked the row.

**Cause.** A tide's time is that of its last write, or else the store's whole second. The reaper's writes were left out of the tide's times, since those first served only a metric.

**Fix.** The tide has the reaper's times too, and the metric leaves them out. Tides that are stored already keep their time.

**Test.** The scenario `a_time_before_a_rows_expiry_still_has_the_row`.

**Cost.** A few bytes in such a tide. A replica of the earlier release reports those times with an empty `from_region`.

**Found by** an independent reading of the code.
