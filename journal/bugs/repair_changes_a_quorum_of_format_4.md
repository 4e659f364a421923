# `verify` called a sound quorum of format 4 emptied, and `repair` changed it

**How it showed.** After 20 s, `verify` named `repair --accept-loss`. That stored marks and segments, and only then refused the format. An independent test of the tools found it.

**Cause.** Both test the places' marks before they read the manifest, and format 4 has none.

**Fix.** The test of the places first checks the format of the manifest that named them.

**Test.** `test_before_the_upgrade_nothing_changes_the_database` in `testing/upgrade`.

**Cost.** None.
