# A delayed write of `load` refilled counters that were back at zero

**How it showed.** A load's write was held up. A second run, with `--keep-counters`, loaded the row, and the stock was sold. The first write then arrived, and the counter was 5 again.

**Cause.** No condition tells a counter at zero from none. Only the write's key could stop it, and a run with `--keep-counters` did not use that key.

**Fix** (`cancel_first` in `bulk/src/load/first.rs`). Before such a run gives a counter its first value, it uses up the key of that write.

**Test.** `fixed/delayed_load_refills_counters_at_zero.py`.

**Cost.** With `--keep-counters`, one more read for each 16 rows, and one more conditional write if they lack a counter.

**Left.** The key is not used up if those rows change so often that no conditional write gets through, nor by a run with `--add`.

**Found by** a review of the documented limits, which gave each a script.
