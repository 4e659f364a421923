# `changes` left out an import

**How it showed.** `changes --from` a time before an import succeeded, without the imported rows.

**Cause.** Every time before tide 2 stood for tide 1, which has those rows already. The history began at `init`.

**Fix.** An import begins the history again. `changes` refuses an earlier time if the database began with rows, and names `tide:1`.

**Test.** `fixed/changes_leaves_out_an_import.py`.

**Cost.** With `history` 0, a time between the import and the first tide is refused too.

**Left.** After an import by an earlier release, a time between `init` and that import is still accepted. With `history` 0 the check has [the limit of a promotion](forced_promotion_drops_the_imported_rows.md).

**Found by** an independent test of the operator's tools.
