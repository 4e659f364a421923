"""`revert` does not put back a row whose last field a bad deploy took away, and calls it deleted.

Twenty routes each have only a set of stops. A bad deploy removes the stops, and deletes nothing.
`revert --apply` reverts none, and says "20 rows were deleted since", although every tide is kept
and `changes` shows no delete. The only way on is --undelete, which also brings back the rows that
were erased on purpose. No fault is needed.

Promises H5 and H9.

Cause: `Difference::between` in crates/bulk/src/revert/difference.rs takes any absent row for a
deleted one, even when `deleted_since` is complete and lacks it.

CONTROL=1 gives each route a register too, so that it never becomes empty.
"""

import os

from launcher import DATABASE_URL
from rig import Rig, op, premise, verdict

KEYS = [f"R{n:02}" for n in range(20)]
rig = Rig("none", limit=60)
rig.init("--history=1h")
rig.compactor("c")
replica = rig.replica("a").ready()
ops = [op("add", key, "stops", member="SYD") for key in KEYS]
ops += [op("set", key, "name", value=key) for key in KEYS if os.environ.get("CONTROL")]
premise(replica.write(*ops)[0] == 200, "the routes are saved")
rig.execute("snapshot", "create", "--bucket", DATABASE_URL, "before", check=True)
ops = [op("remove", key, "stops", member="SYD") for key in KEYS]
premise(replica.write(*ops)[0] == 200, "the stops are removed")
print(rig.cli("revert", "--url", replica.url, "--at=before", "--table=t", "--apply").stderr.strip())
back = rig.cli("export", check=True).stdout.count("SYD")
verdict(
    back < len(KEYS), f"routes that nobody deleted, and that have their stops back: {back} of 20"
)
