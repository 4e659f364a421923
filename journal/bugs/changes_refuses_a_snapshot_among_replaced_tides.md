# `changes --from` refuses a snapshot whose tides `repair` has replaced

**How it shows.** The command names an earlier tide, and lists nothing.

**Cause.** `repair` joins the snapshot's last writes with later ones in one tide.

**Why the snapshot's part is not taken off,** as it is [for a stopped database](changes_refuses_a_snapshot_of_a_stopped_database.md). That is right only if the later tides have all of the snapshot's writes.
`repair` may have left out a keyed one, and its tides do not say so. A register would then have its older value again, and no line would show it.
An exact answer needs a comparison of both versions' rows. That was not tried. Two runs of `export --at` give it.

**Fix.** `repair` no longer joins tides: it [makes each again from its cut](../cuts.md). The refusal is left only where the history was ended before the snapshot.

**Test.** `fixed/changes_takes_a_snapshot_among_merged_tides.py`.

**Found by** a review of the documented limits.
