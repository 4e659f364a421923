# `repair` kept a second history that had reached the first one's generation

**How it showed.** A compactor ran on the second history. After `repair`, the first history's saved writes were gone.

**Cause.** `repair` looked for the first history only in copies of the manifest with a higher generation. Both histories count generations from the same one.

**Fix** (`is_overtaken` in `admin/src/repair/manifest.rs`). A copy of any generation is the first history's if the present one branches off it with a tide that is still there. A second history sweeps nothing,
and can begin only where the first has swept that tide.

**Tests.** `fixed/repair_keeps_a_second_history_of_equal_generation.py`, and `a_second_history_on_an_old_manifest_is_given_up_and_its_rows_are_named`.

**Cost.** None.

**Found by** an independent test of [an earlier fix](old_manifest_without_list_starts_second_history.md).
