# A made-up session token made replicas disagree

**How it showed.** A write had a token that was made by hand, with an old tide and a segment that was not written yet. Afterwards two replicas gave different values for one register at strong reads.

**Cause.** The write W had seen the value V in that segment, but not the value X that V had seen. Joined from the bottom, V removes X. Joined from the top, W removes V, and X stays.
So the join is associative only if [pasts](../pasts.md) are transitive. A real token ensures that, but only a checksum protected it.

**What was considered.**

| Idea | Why not |
|---|---|
| Refuse a segment of the own log that was not saved at the arrival | The same token works at any other replica. |
| Always take the tide that brings the segment | That tide brings later deletes too (`past_is_one_tide`). |
| Refuse a token without a right tag | Tokens of format 3 have none. |

**Fix.** A token with a segment has a tag of 4 bytes: SipHash of its tide and segment, keyed by the nonce of that log. If the tag cannot be confirmed, the write has seen all tides up to its stamp.

**Tests.** `a_write_whose_token_names_a_future_segment_has_seen_all_that_this_has` and `a_tag_fits_only_its_own_tide_segment_and_owner`.

**Cost.** Such a token is 5 or 6 characters longer. The time for the hash was not measured.

**Found by** a review.

## The same cause in `repair`

It lowered the `seen` of writes from a lost history, and kept their `plus`. So V could still have seen X through a token, while W no longer had. Such a write now keeps only its own log in `plus`,
and so loses the same causal order as in format 3. The test is `writes_from_a_lost_history_give_one_value_in_any_order_of_joins`.

## A token that cannot be confirmed

At first such a write had seen all tides up to its stamp, and so the deletes that came meanwhile. It is now refused with `behind_session` (W2c), and a replica remembers the owners of retired logs for as long as a write can wait.
The test is `a_write_is_refused_if_no_applied_header_had_the_log_of_its_token`.
