# A version among tides that `repair` had merged had other rows

**How it showed.** `--at tide:N` lacked a row that tide N had shown, and a time of the same moment had a later row. Both succeeded.

**Cause.** `repair` puts the writes of all lost tides into the last of them, and leaves the others empty. All get the time of the tide before the loss.

**Fix.** Such a version is refused, with the two nearest tides that are exact (`admin/src/history/repaired.rs`). So is a single tide that `repair` has deduced. It needs no new mark, so it also covers earlier repairs.

**Test.** `fixed/version_among_merged_tides_has_other_rows.py`. It has no deduced tide, and no archived ones.

**Cost.** Finding a version reads some more tides. Archives keep no empty tides, so a time shortly after the loss can be refused needlessly.

**A second case.** A *time* among the lost tides still passed once they were archived (`fixed/time_among_archived_merged_tides_has_later_rows.py`). A merged or deduced tide now has the date of the next one and the times of its writes, and the kept tides keep theirs. Earlier repairs are not changed.

**Found by** reading, in an independent test of the operator's tools.
