"""One imported row whose `_expires` is no deadline keeps `revert` from putting back a whole table.

`import` takes a row with `_expires` in milliseconds, as documented. The table's 3,000 rows are then
deleted by mistake. `revert --undelete --apply` fails at that row, says that the write's outcome is
unknown and that it is safe to run it again, and fails there each time. Nearly all other rows stay
deleted. The message does not name the row. No fault is needed.

Promises H9, H5 and F8 ("The history can bring the rows back").

Cause: `put_back` in crates/bulk/src/revert/mod.rs sends the old value as an ordinary `set`, which
the replica refuses as `invalid`, and `revert` ends at the first error of any row.

CONTROL=1 gives that row a deadline in seconds.
"""

import json
import os

from launcher import DATABASE_URL
from rig import Rig, op, premise, verdict

ROWS = 3000
rig = Rig("none", limit=120)
rig.init()
rows = [{"table": "t", "key": f"S{n:04}", "registers": {"status": "booked"}} for n in range(ROWS)]
rows[5]["registers"]["_expires"] = 4_000_000_000 * (1 if os.environ.get("CONTROL") else 1000)
rig.cli("import", "-", stdin="".join(json.dumps(it) + "\n" for it in rows), check=True)
rig.compactor("c")
replica = rig.replica("a").ready()
rig.execute("snapshot", "create", "--bucket", DATABASE_URL, "before", check=True)
for first in range(0, ROWS, 1000):
    deletes = [op("delete", it["key"]) for it in rows[first : first + 1000]]
    premise(replica.write(*deletes)[0] == 200, "the deletes are saved")

for _ in range(3):
    done = rig.cli(
        "revert", "--url", replica.url, "--at=before", "--table=t", "--undelete", "--apply"
    )
    print(f"exit {done.returncode}: {done.stderr.strip()}")
back = len(rig.cli("export", check=True).stdout.splitlines())
verdict(back < ROWS - 1, f"rows that are back after three runs: {back} of {ROWS}")
