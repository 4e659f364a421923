# An answer said `stale: false`, and lacked a tide that was nearly 2 s old

**How it showed.** In the script `fresh_answer_is_seconds_old`, after a spell in which tides were slow to store.

**The cause.** A replica took its age from its estimate of how long tides take to store. The same estimate timed its GETs, so nothing contradicted it.

**The fix.** The age now comes only from 404s, carried forward by the send times of later tides (`log/cut_time.rs`). Those are another machine's, so only
nine tenths of them is counted, and a jump is ignored. When that would not keep the replica fresh until the next tide, it sends one HEAD for a slot that should be free.

Taking the age from 404s alone would be simpler, but every replica would need about two more requests a second, even from a store that throttles.

A 404 is still trusted for 2.5 s without a look at the manifest (rule R2). With a `keep` shorter than that, the slot may have been swept, and the age can be wrong by that much.

**The test** is `a_reader_knows_its_age_after_tides_were_slow_to_store_for_a_while`, of the tide reader.

**The cost.** `age_ms` is now an upper bound. In one small fleet its median rose from 173 to 289 ms in US-East, and from 418 to 519 ms in Sydney, and it stayed under 700 ms.
A replica sends up to 3.5 more HEADs a second, if it is far from the bucket and the gaps are stretched.
The number on a healthy fleet was not measured.

**Changed tests.** The simulator's oracle allowed an age to be wrong by 3 s. It now allows 100 ms, unless the next tide has been swept.
The two unit tests of `cut_time.rs` expect nine tenths of the elapsed time, which is the more cautious bound.
