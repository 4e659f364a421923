# Answers took their age from 404s that a lost tide had caused

**How it showed.** In the script `losses/throttled_age_is_wrong_after_last_tide_is_lost`, and in the runs `loss` 5046, 1000006621, 1000006752 and 1000007049.

**Cause.** One time served two purposes. A replica must go on working on 404s that it cannot afford to examine, and its answers reported the same time as their age.
A throttled replica counted every 404. Any replica counted one whose slot was filled when it was examined, although the tide or seal may just have been put back.

**Fix.** Answers report a second time, which leaves those 404s out. For a slot that has been filled, it uses a later slot that the examination found free.
404s for the next tide count for 1.5 s after the last tide, or after a look that found no copy of the next. Nobody looks while the fleet is throttled, so they then count for 1 s. A replica that limits its own reads does not count them.
A free slot beyond a term's seal no longer counts either. Only `age_ms` and `stale` change: no request is added, no read waits, and no write is refused.

**Tests.** The scenarios in `ages.rs`, and `a_free_slot_beyond_a_seal_confirms_nothing`.

**Cost.** More answers are marked stale while the store throttles, and for a moment at a far replica after a pause or a takeover.

**Left.** Any other replica counts those 404s until it has looked. If it is far, or was behind when the tide was lost, it can call answers fresh for some tenths of a second too long.
That was [fixed later](one_lost_tide_lowers_age.md), by a rule that replaces these times.

**The cost, measured** once, with three replicas. With 30% of all requests answered 503, 55 to 78% of an idle fleet's answers are `stale`, and 19 to 58% of a busy one's. Before, under 1% were.
The clients then try another replica. With no fault, none of 13,000 answers was stale.

**Found by** a random simulation.
