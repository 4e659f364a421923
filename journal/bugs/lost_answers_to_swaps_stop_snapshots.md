# No snapshot was published while the answers to swaps were lost

**How it showed.** A proxy let each PUT of the manifest land, and answered it with 500. The compactor sent over 2,000 of them in 40 s, and published nothing. Format 4 went on publishing.

**Cause.** The compactor [marks the manifest](../one-rollback-check.md#the-swap) before it publishes. The repeated PUT failed its condition, so the mark seemed to have lost. The compactor read the new revision, and at once marked that.

**Fix.** After such a failure it reads the manifest, and goes on if that has the bytes of its own mark. Another process's change is not enough, since it may be from before the files were stored.

**Test.** `fixed/lost_answers_to_swaps_stop_snapshots.py`.

**Cost.** One GET after a mark that has failed.

**Found by** an independent test.
