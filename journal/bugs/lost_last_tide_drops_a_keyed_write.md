# A keyed write is gone with a dead gatherer's last tide and its copy (open)

**How it shows.** `losses/lost_last_tide_drops_a_keyed_write.py`.

**Cause.** The next gatherer reads the proposal again, and drops it because it is older than its term.

**No alarm is possible.** The bucket is, byte for byte, that of a gatherer which died just before it stored the copy. That is an ordinary crash.

**No whole fix is possible.** If two conditional writes competed in that tide, only the tide said which had won.

**A partial fix is possible, and has not been tried.** A new gatherer could read the tides since an old proposal's `checked`, and accept it if nothing has touched its guards. That would keep the script's write.
It needs up to a hundred reads in a takeover, and [`repair`'s deduction](repair_drops_keyed_writes_of_lost_tides.md) would have to know which gatherers do that.

**Found by** a review of the documented limits, which gave each a script.
