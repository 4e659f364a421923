# `load` refuses rows that `import` takes

**Open.** **Found by** an independent test of the tools.

**How it shows.** `load` refuses a plain export if a row has a counter beyond 64 bits, or is over 64 MiB. It writes nothing, and says why.

**The cause.** `load` sends a counter as one increment, and a row as one write. No fix was tried.

**The test** is `tools/load_refuses_rows_that_import_takes.py`, which is expected to fail.
