# An old manifest with its old copy and pointer began a second history while LIST failed

**How it showed.** In the script `losses/old_manifest_without_list_starts_second_history`: a new replica answered without the newer writes.

**Cause.** The only known key that showed a newer manifest was `copies/DB/newest`. It is overwritten, so it can go back together with the manifest. The newer copy has a key that only LIST can find.

**Fix.** Before the sweeper deletes a tide, it stores `copies/DB/reached-GENERATION`. These marks never change, so putting old objects back cannot undo them. Only one for each set bit of the newest generation stays,
and one of about 30 known keys then shows any earlier generation to be old. A process that has no listing probes those keys before it swaps the manifest, or takes a free slot for the end of the tides again.
If it finds one and the manifest has not moved, it waits for LIST. A mark never stops a process by itself, so a stray one costs only time, and only while LIST fails.

**Tests.** A third case in `processes_that_start_on_an_old_manifest_and_an_old_pointer_begin_no_second_history`, and `the_marks_that_stay_show_every_earlier_generation_to_be_old_and_no_other`.

**Cost.** A new kind of object, of which about ten exist. One PUT, one read of the manifest and one deleted key for each manifest, at most. A process that cannot list sends about 30 HEADs, together, once after its start.

**Left.** If the marks are deleted too, the bucket is that of a whole rollback for all that GET can show. A running replica on a throttled store leaves out the probes, since a whole fleet would send them at once.
It can then call old rows fresh until it can list, but it cannot begin a history.

**Found by** the fix for [an old pointer](old_manifest_and_pointer_start_second_history.md), which left this case open.

## The marks were lost too

**How it showed.** A new replica answered without any of 150 saved writes. `repair` then kept its history, and gave up the snapshot of the first.

**Cause.** One sign was left, and nobody looked for it: the tide at which the old manifest ends had been swept, and so had the next. `repair` passed over any later copy of the manifest from which the tides had diverged.

**Fix.** Without a listing, a process also needs the snapshot's last tide, or a tide after it (`lacks_tides_at`). The sweeper leaves that tide for `keep`, and by then a database that goes on has the next.
`repair` puts the later copy back even if the tides diverge, and names the rows of the second history. That history has swept nothing, so all its rows can be named, and those of the first cannot.

**Tests.** `fixed/old_manifest_without_marks_or_list_starts_second_history.py`, and `a_second_history_on_an_old_manifest_is_given_up_and_its_rows_are_named`.

**Cost.** One more HEAD, beside the 30, for a process that cannot list. If no tide has followed a snapshot for all of `keep`, a start waits for LIST.

**Left.** If the old tide is put back as well, or the manifest is from before the first snapshot, GET shows a whole rollback.

An independent test of the fix found that no replica started on a restored database while LIST failed, since its first tide is never stored either. Such a tide is now known by its empty lineage (`fixed/restored_database_does_not_start_without_list.py`). It also found that `repair` [kept a second history](repair_keeps_a_second_history_of_equal_generation.md) that had reached the first one's generation.
