# Two garbled downloads in a row had an intact object reported as damaged

**How it showed.** As a false alarm, in [three of 27,500 random runs](../rare-failures.md#27500-seeds-on-bfa1fc27): two of `promotion` and one of `moves`. Only the first was traced.
Those kinds garble the answers of a mirror that then becomes the home. When the home's answers are garbled from the start, the oracle allows any alarm, so the other kinds could not show it.

**Cause.** The readers of tides, segments, files and the manifest took any two failed checksums for damage. Only those that overwrite an object compared the bytes.

**Fix.** They all use `decode_download`. Damage counts only if the same bytes come twice in a row. After four different downloads, the bucket counts as unreachable. A damaged object still takes two GETs.

**Left.** Two answers that are garbled in exactly the same way look like damage.

**Tests.** `bytes_that_are_damaged_on_their_way_raise_no_alarm`, and a unit test of `decode_download`.

**Found by** the random runs.
