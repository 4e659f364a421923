# A late write brought a row back after a slow delete

**How it showed.** A delete arrived half a second after the key's time, and was saved 4 s later. A strong read in between still showed the row. The late write then started a new one.

**Cause.** The key's time was compared with the delete's timestamp, which is its arrival.

**Fix.** A proposal counts from its tide's date. Any other delete counts from a second before the date of the last tide that lacked it, if the gatherer had read every log by then. A date is the earlier of the store's and the gatherer's, so that one clock which is ahead has no write refused.
The first form gave every delete its tide's date. That would have refused writes for deletes that were saved in time and gathered late, as in a takeover.

**Test.** `a_delete_that_arrived_early_and_took_effect_late_counts_as_later`. The oracle now accepts the same evidence as the cause of a refusal.

**Cost.** A late write can be refused for a delete that was saved less than 2 s after its key's time, if the gatherer takes over a second to read that log and reports no backlog.

**Left.** Nothing records when a segment was stored. So a delete with a slow upload is sure to count only from about 5 s after the key's time. It counts from its arrival if it is gathered in a takeover, or if a replica knows of it only from a search of the bucket's tides.

**Found by** an independent test of the core.
