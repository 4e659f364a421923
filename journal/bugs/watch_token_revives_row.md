# A watch's token let a waiting write bring back a deleted row

**How it showed.** A session with a watch sent a write to a second replica while the gatherer was slow. The row was deleted while the write waited, and came back.

**Cause.** A watch moved the tide of its token forward and left the tag, which then no longer fitted. A write with a tag that did not fit was taken to have seen every tide up to the end of its wait.

**Fix.** The fields of `Session` are private, so a token can only be made whole, and the watch makes a new one. A write whose token cannot be confirmed is refused with `behind_session`.
Sent again it works, since a tide has the segment by then. Every token with a segment must have a tag, so those of format 3 are no longer parsed.

**Tests.** `a_write_whose_token_cannot_be_confirmed_is_refused_until_a_tide_has_its_segment`, and `testing/known-bugs/fixed/watch_token_revives_row.py`.

**Cost.** Applications drop their tokens at the upgrade from format 3. A token from a watch of the last release can cost one refused attempt.

**Found by** an independent test of the engine.
