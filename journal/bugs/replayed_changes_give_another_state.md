# Replaying `changes` gave other rows than the database had

**How it showed.** 40 of 300 rows differed after two regions had set them at about the same time.

**Cause.** A line had what a tide's writes asked for, also if they lost to an earlier tide's.

**Fix.** Each delta is joined onto its row's deltas in the tides that its writes had not seen, and in those that these had not seen (`admin/src/history/recent.rs`). The line has the difference, and `--lost` adds the rest. Starting from the whole row would need a snapshot, which a database without `history` does not keep, and up to an hour of tides.

**Test.** `changes.rs` in the tests of `admin`.

**Cost.** The command holds the deltas back to the tidemark of the tidemark, and reads a few tides before `--from`. If it needs one that is swept, it fails.

**Found by** an independent test.
