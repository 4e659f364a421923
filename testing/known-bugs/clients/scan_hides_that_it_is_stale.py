"""The Python client's `scan`, at a replica that is cut off, gives a deleted row with no version and
no mark. Breaks B6 ("each read reports its version vector"); docs/clients.md admits it.

Cause: `Client._rows` in clients/python/src/tidemark/_sync.py keeps only each answer's `value`.
CONTROL=1 uses `page`."""

import os
import time

from rig import Rig, op, premise, verdict

from tidemark import Client, TidemarkError

rig = Rig("none", limit=60)
rig.init()
rig.compactor("c")
writer, reader = rig.replica("writer").ready(), rig.replica("reader").ready()
writer.write(op("incr", "row", "n", by=1))
premise(reader.count("row", query="pull=strong") == 1, "the reader has the row")
rig.fault("reader", cut="drop")
premise(writer.write(op("delete", "row"))[0] == 200, "the delete is saved")
time.sleep(4)
with Client(reader.url) as db:
    try:
        result = db.page("t") if os.environ.get("CONTROL") else db.scan("t")
        rows = result.value.rows if os.environ.get("CONTROL") else list(result)
    except TidemarkError as error:
        verdict(False, f"the scan fails with {error.code}")
is_told = any(hasattr(it, name) for it in (result, *rows) for name in ("stale", "version"))
verdict(rows and not is_told, f"{len(rows)} deleted row given; with a version or mark: {is_told}")
