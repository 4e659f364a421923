"""`revert` puts back only part of a row that had more than 64 MiB, and can never complete it.

A hub's row has a set of 70,000 members of 1 kB, and is deleted by mistake. `revert --undelete
--apply` writes about 66,700 of them back, and then fails with "it is safe to run it again". The
next run names the row as too large, and says that it was left as it is. Reads now show a row that
never existed. No fault is needed.

Promise H10. docs/history.md: "A row of more than 64 MiB is named, and left alone", and "It can be
interrupted and run again."

Cause: `revert` in crates/bulk/src/revert/mod.rs looks only at the size of the live row. `put_back`
reads the whole row again after each write, which fails once it has grown past 64 MiB.

CONTROL=1 gives the row 10,000 members.
"""

import json
import os
import subprocess

from launcher import DATABASE_URL
from rig import BIN, Rig, op, premise, verdict

MEMBERS = 10_000 if os.environ.get("CONTROL") else 70_000
rig = Rig("none", limit=400)
rig.init()
row = {
    "table": "t",
    "key": "hub",
    "sets": {"seen": [f"{n:06}" + "x" * 1000 for n in range(MEMBERS)]},
}
rig.cli("import", "-", stdin=json.dumps(row) + "\n", check=True)
rig.compactor("c")
replica = rig.replica("a").ready()
rig.execute("snapshot", "create", "--bucket", DATABASE_URL, "before", check=True)
premise(replica.write(op("delete", "hub"))[0] == 200, "the delete is saved")

command = [BIN, "revert", "--bucket", DATABASE_URL, "--url", replica.url]
command += ["--at=before", "--table=t", "--undelete", "--apply", "--timeout=30s"]
for _ in range(2):
    done = subprocess.run(command, env=rig.environment(), capture_output=True, text=True)
    print(f"exit {done.returncode}: {done.stderr.strip()}")
rows = [json.loads(it) for it in rig.cli("export", check=True).stdout.splitlines()]
back = sum(len(it["sets"]["seen"]) for it in rows)
verdict(0 < back < MEMBERS, f"members that are back: {back} of {MEMBERS}")
