# Without the tides, a revert brought back erased fields

**How it showed.** With the default settings, the tides since a named snapshot go after about five minutes. `revert` then printed a note, and took a row that was erased and written to again for a changed one.

**The cause.** Only the tides show a delete. Merges drop its tombstone.

**The fix.** `--apply` refuses, unless `--undelete` or `--without-history` accepts that.

**The test** is `a_revert_refuses_once_the_tides_that_show_deletes_are_gone`, in `crates/tidemark/tests/operator/bulk.rs`.

**The cost.** A database without `history` needs one more flag to revert to an old snapshot.

**Found by** a reading of the manual against its promises.
