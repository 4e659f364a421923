# A plain key counted again after an import of plain rows

**How it showed.** An increment was saved under a plain key, the rows were exported and imported, and the same write counted again. Nothing warned of that.

**Why the new database cannot know.** Take two databases. In one, an increment was saved under `order-17`, and in the other the same increment under `order-16`. Their plain exports have the same bytes.
After the import, that increment arrives under `order-17`. It must not count in the first case, and must count in the second. A plain key has no time, so nothing that the new database has tells them apart.

| Option | What goes wrong |
|---|---|
| Refuse every plain key for `remember` after such an import | Every database that begins from a CSV file would take no work from a queue for an hour. A plain key is promised never to be rejected for its age. |
| Print receipts among the plain rows | Programs read each line as a row. A file with receipts is a backup, which `export --to` makes. |
| Mark the export with a first line, or with a property of its first row | Programs read each line as a row, and compare rows. |

**Fix.** If the database remembers a plain key, a plain export says so, and begins with three bytes of white space. `import` refuses those without `--forget-keys`. Every reader of JSON skips them.

**Test.** `a_plain_export_that_loses_a_plain_key_is_imported_only_on_request` in `admin`.

**Left.** A file that another tool has rewritten, the output of `scan`, and `load` into another database have no such check.

**Found by** a review of the documented limits, which gave each a script.
