# Conditional writes that raced a delete were reported as overruled

**How it showed.** With no fault, 20 of 20 conditional writes that raced a delete were logged and counted as overruled, although each had its full effect or was refused. The alert fired.

**Cause.** A replica reported each operation of its log that a delete had not seen, even in a proposal that the gatherer then dropped. A keyed write that was sent twice was counted twice for the same reason.

**Fix.** A proposal's report waits for the tide that covers it. That tide lists the dropped proposals, and those are never reported.
A resync shows no such list. It reports the proposals that were waiting, since a report too many is better than a silent one.

**Tests.** The scenarios `a_write_that_is_judged_again_after_a_delete_is_not_counted_as_overruled` and `an_overruled_write_is_counted_once_however_many_of_its_proposals_are_dropped`.

**Cost.** The report of an overruled proposal can come a few tides later.

**Found by** an independent test of the core.
