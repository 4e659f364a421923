# A log that had lost all its last segments ended with no alarm, although its mark showed them

**How it showed.** In the script `losses/lost_backlog_is_silent_despite_mark`. The store lost dozens of segments in a row, with nothing behind them, and their replica died.
Strong reads succeeded without the saved writes, the log was retired, and `verify` found nothing. `copies/DB/saved-LOG` said all the while that they were saved.

**Cause.** The mark was read only in place of a listing that had failed. A listing cannot show a hole that has nothing behind it. `verify`, `repair` and exports never read the mark.

**Fix.** Whoever lists a log to find its end also reads its mark: a drain for a strong read, each step that seals or retires the log, `verify`, `repair` and an export. A slot up to the mark that has no segment
is a hole like any other. After a rollback a log's id is given out again, so the mark now has its owner's nonce, and another owner's counts for nothing.

**Tests.** The scenario `a_log_that_has_lost_all_its_last_segments_does_not_end_below_its_mark`, `a_log_does_not_end_below_its_own_mark_but_ignores_that_of_an_earlier_owner`
and `lost_last_segments_fail_the_export_if_their_owner_has_marked_them_as_saved`.

**Cost.** One GET beside each LIST of a log, and one more LIST in an export. The mark has a new extension. After such a loss, strong reads fail until `repair`.

**Left.** The segments after the mark, and those of a backlog too short to have one, can still [be lost with no alarm](../../docs/lost-objects.md#limits). `repair` names the slots only up to the mark.

**Found by** its script, which came with the list of known issues in `e79119da`.
