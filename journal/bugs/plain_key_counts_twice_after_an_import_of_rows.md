# A plain key counts again after an import of plain rows (open)

**How it shows.** `engine/plain_key_counts_twice_after_an_import_of_rows.py`.

**Why no fix exists.** Take two databases. In one, an increment was saved under `order-17`, and in the other the same increment under `order-16`. Their plain exports have the same bytes.
After the import, that increment arrives under `order-17`. It must not count in the first case, and must count in the second. A plain key has no time, so nothing that the new database has tells them apart.

| Option | What goes wrong |
|---|---|
| Refuse every plain key for `remember` after such an import | Every database that begins from a CSV file would take no work from a queue for an hour. A plain key is promised never to be rejected for its age. |
| Print receipts among the plain rows | Programs read each line as a row. A file with receipts is a backup, which `export --to` makes. |
| Refuse to import what `export` has printed | It cannot be told from any other file, and [a recovery](../../docs/runbook/recovery.md) needs it. |

**Found by** a review of the documented limits, which gave each a script.
