# A keyed write is gone with a dead gatherer's last tide and its copy

**How it showed.** `fixed/lost_last_tide_drops_a_keyed_write.py` lost its write.

**Cause.** The next gatherer read the proposal again, and dropped it because it was older than its term.

**No alarm is possible.** The bucket is, byte for byte, that of a gatherer which died just before it stored the copy. That is an ordinary crash.

**No whole fix is possible.** If two conditional writes competed in that tide, only the tide said which had won.

**Partial fix** (rule K10, `gatherer/src/term/recall.rs`). A new gatherer that meets such a proposal reads the previous term's last tides, and judges it as that term would have.

**Cost.** Up to 32 GETs, once in a term, and only if a proposal was on its way during the takeover. One tide waits for them, and for the next tick. That proposal no longer has to be made again.
A new timer ends the wait after 0.4 s, since slow reads must not stop the tides. Where `repair` has no verdict on such a proposal, it now names the row.

**Left.** The write is still gone if those reads fail or are too slow (`losses/lost_last_tide_drops_a_keyed_write_if_reads_are_slow.py`), if it is over 32 tides old, if another term came between, or in a quorum. So is a conditional write that now meets another write to its row.

**Later fix.** [The cuts](../cuts.md) let the next gatherer make the same tides again. Without them it now judges in every layout, after any number of terms, with no limit on tides or time, and only once it has read the other logs.
What is left is the case that has no fix, and it is among the limits. The tests are that script, now in `fixed`, and the scenarios in `cuts.rs`.

**Found by** a review of the documented limits, which gave each a script.
