# Open: after a shortage, 1% of random 503s keep the fleet slowed

**Found by** [the model of throttling](../throttling.md#known-limits), and then shown on real processes.

**How it showed.** The gaps stayed stretched, and 81% of cold reads were refused (L9).

**Cause.** While the tides had the flag, any 503 renewed a replica's report, and the reports renewed the flag. A busy process prolonged its own limit even without the flag.

**An attempt, which was not kept.** Only an *excess* of 503s prolongs a shortage. That is a bounded cumulative sum of the process's own 503s beyond 2.5% of its requests, and their share must be 2% too.
The flag is no evidence by itself. It only halves the excess that a process with under 35 requests a second needs, because one replica of 300 sees few 503s even in a real shortage.
A gatherer needs the whole excess to keep the flag set by itself.

The constants come from about 50 runs of the model. A tolerance of 3% or more let over 3% of a real shortage's requests be throttled, which the older tests forbid. One of 2% or less made recovery take up to twice as long.
Without the share, one process with 3,000 reads a second stayed limited for 55 s. The older bounds are tight: with 30, 40 or 45 in place of 35, one of the tests fails, and with 50 or 60 none does.

**Why it failed.** The model then recovered within 25 s, but real processes did not. In three runs on a very busy machine, the gaps were still stretched after 30 s, and 12 to 26% of the cold reads were refused.
The cause was not found. The model has no writes and no gatherer's requests.

**Test.** `rare_503s_keep_a_fleet_slowed.py` is expected to fail.
