# A `load --add` that an upgrade had interrupted added its file twice

**How it showed.** The old program said that it was safe to run again. The new one doubled the counters that the first run had reached. An independent test of the tools found it.

**Cause.** A load's keys hold a digest of the parsed rows. Format 5's program takes more CSV cells for numbers, such as `.5`, and escapes `/` in a key's parts. One such cell changed every key.

**Fix.** The rows that a release makes of a file are a stored format, which tests now pin with the digest and the division into writes. `formats/src/earlier.rs` keeps the earlier reading. If the two differ for a file, `load` asks for the receipts of the first 512 writes of the earlier one, since no later write is sent until one of those is saved. If there is one, it finishes the load with those rows. If both readings have receipts, it refuses.

Two other identities were considered. The file's bytes would break the promise that the order of the rows makes no difference. The increments alone would take two files that differ only in their registers for one. Neither would find the receipts that exist.

**Test.** `a_load_that_an_earlier_version_began_is_finished_with_its_rows`, `each_release_keeps_its_reading_of_a_cell`, and `the_digest_and_the_writes_of_the_same_rows_never_change`.

**Cost.** A file with counters that is CSV, or has a key of several columns, is copied to `--temp` once more. If the readings differ, it is also checked twice, and up to 512 more requests are sent.
