# A write that waited for its session undid later changes

**How it showed.** In `keyed-mixed`, seed 500000623 at `7464f69`, a keyed write brought back a row that was deleted after it had arrived. And a `remove` that waited took out
a later add in the log that its token names. The script `waiting_write_undoes_later_changes` has the same for a strong write, which is [another bug](keyed_strong_write_revives_row.md).

**Cause.** A tide joins the writes that a token covers with the later ones of the same log. To tell them apart, the replica fetched the token's segment, which may have been swept.
It did so only if the clocks put the other write later. And a stored add had no timestamp to compare.

**Fix.** The token carries the last timestamp of its segment, and an add keeps its timestamp until it is stable. Deletes, values and adds are now judged by one rule, which compares timestamps
of one log only. The fetch is gone. A write is counted as overruled only once it has been stamped.

**Tests.** `a_write_needs_no_segment_and_no_right_clock_to_know_what_its_token_covers` and `a_remove_that_waits_does_not_take_out_a_later_add_in_the_log_that_its_token_names`.

**Cost.** A token that names a segment is 8 characters longer. An add takes up to 6 more bytes before compression, until the tidemark has passed it. Three fixtures changed.

**Left, until [pasts](../pasts.md) replaced the rule.** A remove cannot take out only some adds, so it takes out a later add that had not seen all the older ones. That is the script's case `partial`.

**Found by** a random simulation.
