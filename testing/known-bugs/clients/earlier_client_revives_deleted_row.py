"""A row is deleted while a strong write of the previous release's Python client waits for its pull.
The row comes back. Breaks B8 and D25; CHANGELOG.md admits it, and also says that old libraries "go
on working" (O7).

Cause: the replica answers `row_deleted`, which is not in that client's `FROM_RECEIPT` (_errors.py),
so it sends the write again under a new key. CONTROL=1 uses today's client."""

import os
import subprocess
import sys
import time

from losing import in_background
from rig import Rig, op, premise, verdict

rig = Rig("standard", limit=90)
if not os.environ.get("CONTROL"):
    old = rig.folder / "old.zip"
    done = subprocess.run(["git", "archive", "-o", old, "a3231f54:clients/python/src"])
    premise(done.returncode == 0, "git has the previous release")
    sys.path.insert(0, str(old))
from tidemark import Client, RowId, TidemarkError  # noqa: E402

rig.init()
rig.compactor("c")
near, far = rig.replica("near"), rig.replica("far", "sydney")
near.ready(), far.ready()
revived, outcomes = 0, []
with Client(far.url) as db:

    def scan(row):
        try:
            db.write([RowId("t", row).incr("n")], pull="strong")
            return "saved"
        except TidemarkError as error:
            return error.code

    for row in "abcde":
        db.write([RowId("t", row).incr("n")])
        premise(near.count(row, query="pull=strong") == 1, "the row exists")
        outcome = in_background(lambda row=row: scan(row))
        time.sleep(0.1)
        premise(near.write(op("delete", row))[0] == 200, "the delete is saved")
        outcomes.append(outcome())
        revived += near.count(row, query="pull=strong") == 1
verdict(revived, f"{revived} of 5 deleted rows came back; the writes ended as {outcomes}")
