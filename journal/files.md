# Files: CSV, gzip, DynamoDB and `load`

`import` took only Tidemark's own JSON Lines, and only into a database that had never run. [The manual](../docs/files.md) has what is there now.

**Every format becomes JSON Lines,** with each row on the line where its record began. So one parser checks all names, sizes and counts, and its messages name the file's own lines.
The price is that one thread converts, and each row is parsed twice.

**The header is the first line that names the key.** That finds the delimiter and skips a title, with no guess from frequencies. `csv-core` cuts the cells. The lines are counted outside it, since
a file may end them with CR alone. It would also take the end of the file for a closing quote, and so silently put all later rows into one cell.

**Types go by column.** Cell by cell, the postcode `02134` would be text and `10001` a number.

## Loading once

| A write's key is made from | What goes wrong |
|---|---|
| Its own operations | Two files that share a batch of increments count it once. |
| All operations so far | The same for files that begin alike. And a file whose bad line was corrected has been half written. |
| **The whole file, and the write's number** | The file is read twice. That first pass also finds bad lines and repeated keys before anything is written. |

## Measured

One run each, with a debug build on a machine whose load was four times its cores. The CSV had four columns, and went through one replica.

| Rows | `load` took | Its CPU and memory | The replica's CPU |
|---|---|---|---|
| 50,000 | 3.6 s | 1.3 s, 94 MiB | 0.9 s |
| 500,000 | 20.6 s | 10.6 s, 112 MiB | 11.7 s |

That is 24,000 rows a second, and **the target is 100,000.** A release build was not measured.

## Not done

The export to Parquet, and bucket URLs for `--to` and `import`.
