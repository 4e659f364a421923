# A replica that held every row lost that when its link returned briefly

**How it showed.** After 70 s cut off and a moment connected, it failed reads of rows that were on its disk. The script is `deadlines/second_cut_finds_no_copy`.

**Cause.** It resynced after 60 s, and a resync stopped using the local snapshot before there was another.

**Fix.** It reads the tides if [that takes under 5 s](far_replica_replays_too_long.md). If it must resync, it first downloads the new snapshot, and
keeps the old one if the link fails meanwhile (`replica/pull/resync.rs`).

**Test.** `a_replica_that_holds_all_still_does_if_its_link_returns_only_briefly`, which fails without the fix.

**Cost.** Such a resync takes up to 2.5 s longer.

**What is left.** If the new snapshot has over 32 MiB or 24 files, or takes over 2.5 s, the replica reads from the bucket while it downloads, and its
status says `hot`. To wait for the download would break P5.
