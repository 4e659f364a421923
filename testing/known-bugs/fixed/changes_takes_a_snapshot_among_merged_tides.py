"""`changes` is exact around a snapshot among tides that `repair` has rebuilt (H4).

CONTROL=1 loses no tide.
"""

import json

from _faults import CONTROL, save, settle, start_gatherer, tides_and_copies
from losing import kill_all, lose, repair
from rig import Rig, premise, until, verdict


def tide_after(row):
    save(replica, row)
    version = until(lambda: replica.get(row, "pull=strong")[1].get("version"), 30)
    return premise(version, "a strong read")["tide"]


def keys(*command):
    """None if the version is refused."""
    done = rig.cli(*command)
    found = {json.loads(it)["key"] for it in done.stdout.splitlines()}
    return None if done.returncode else sorted(found & set("wxyz"))


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m", "--history=1h")
start_gatherer(rig)
replica = rig.replica("a").ready(60)
settle(replica)
before = tide_after("w")
tide_after("x")
rig.execute("snapshot", "create", "--bucket=s3://test/db", "s", check=True)
last = tide_after("y")
tide_after("z")
kill_all(rig)
if not CONTROL:
    lose(rig, *tides_and_copies(rig, before + 1, last))
premise(repair(rig).returncode == 0, "the repair succeeds")
premise(keys("export", "--at=s") == ["w", "x"], "the snapshot is intact")
earlier, later = keys("changes", "--from=tide:1", "--to=s"), keys("changes", "--from=s")
verdict(
    earlier != ["w", "x"] or later != ["y", "z"],
    f"the snapshot has w and x; --to lists {earlier}, --from {later}",
)
