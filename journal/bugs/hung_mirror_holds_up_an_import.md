# A hung mirror held up an import, and hid that it was complete

**How it showed.** One row took 50 s. A second run failed with the mirror's error alone.

**Cause.** The import waited for a mirror as `places set` does, and the second run returned that error first.

**Fix.** It fills the mirrors that answer within the usual 4 s, and says that it could not fill all. A second run first says that the rows are imported.

**Test.** `fixed/hung_mirror_holds_up_an_import.py`.

**Cost.** A mirror that is briefly silent waits for a compactor or `places set`. [It cannot be promoted meanwhile](forced_promotion_drops_the_imported_rows.md).

**Found by** an independent test of the operator's tools.
