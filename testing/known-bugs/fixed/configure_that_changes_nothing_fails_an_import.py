"""A `configure` that changes nothing makes a running import fail at its very end.

The import stores all its files, and then says that it "may or may not have taken effect, since the
bucket gave no clear answer". The store is healthy, and nothing is imported.

Cause: `read_before_change` (crates/admin/src/change.rs) gives the manifest a new revision in the
same generation. `Claim::publish` (crates/admin/src/import/claim.rs) finds that its claim holds, and
repeats the swap with the old revision until it gives up.

CONTROL=1 runs `status` in place of `configure`.
"""

import os
import subprocess

from launcher import DATABASE_URL
from rig import Rig, premise, until, verdict

rig = Rig("none", limit=90)
rig.init("--history=1h")
unclaimed = rig.s3("GET", "manifest")
command = rig.program, "import", f"--bucket={DATABASE_URL}", "-"
with subprocess.Popen(command, env=rig.environment(), stdin=subprocess.PIPE, text=True) as running:
    for number in range(50_000):
        running.stdin.write(f'{{"table":"t","key":"k{number}","counters":{{"n":1}}}}\n')
    premise(until(lambda: rig.s3("GET", "manifest") != unclaimed, 30), "the import has begun")
    rig.cli(
        *(["status"] if os.environ.get("CONTROL") else ["configure", "--history=1h"]), check=True
    )
rows = rig.cli("export", check=True).stdout.count("\n")
verdict(running.returncode, f"import exits with {running.returncode}, and there are {rows} rows")
