"""`changes --from` refuses a snapshot whose last tides `repair` has replaced.

The new tides may lack writes that the snapshot has. CONTROL=1 loses no tide.
"""

import json

from _faults import CONTROL, save, settle, start_gatherer, tides_and_copies
from launcher import DATABASE_URL
from losing import kill_all, lose, repair
from rig import Rig, premise, until, verdict


def tide_after(row):
    save(replica, row)
    version = until(lambda: replica.get(row, "pull=strong")[1].get("version"), 30)
    return premise(version, "a strong read")["tide"]


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m", "--history=1h")
start_gatherer(rig)
replica = rig.replica("a").ready(60)
settle(replica)
before = tide_after("w")
tide_after("x")
rig.execute("snapshot", "create", "--bucket", DATABASE_URL, "s", check=True)
last = tide_after("y")
tide_after("z")
kill_all(rig)
if not CONTROL:
    lose(rig, *tides_and_copies(rig, before + 1, last))
premise(repair(rig).returncode == 0, "the repair succeeds")
done = rig.cli("changes", "--from=s")
keys = [json.loads(it)["key"] for it in done.stdout.splitlines()]
verdict(keys != ["y", "z"], f"`changes` lists {keys}, and says: {done.stderr.strip()}")
