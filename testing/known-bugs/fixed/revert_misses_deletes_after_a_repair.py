"""After `repair` has ended the history before a snapshot's tide, `revert` revives no erased row.

Promises B8, H4 and H5. The repair gives the numbers of the lost tides out again, but the snapshot
keeps its number.

CONTROL=1 loses no tide.
"""

import json
import time

from _faults import CONTROL, cuts, save, settle, start_gatherer, strong_rows, tides_and_copies
from losing import kill_all, lose, repair
from rig import Rig, op, premise, until, verdict


def tide():
    return premise(until(lambda: old.get("before")[1].get("version"), 30), "a read")["tide"]


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m", "--history=1h")
start_gatherer(rig)
old = rig.replica("a").ready(60)
save(old, "customer")
settle(old)
first_lost = tide() + 1
while tide() < first_lost + 100:
    save(old, "busy")
    time.sleep(0.02)
rig.execute("snapshot", "create", "--bucket=s3://test/db", "s", check=True)
kill_all(rig)
if not CONTROL:
    lose(rig, *tides_and_copies(rig, first_lost), *cuts(rig))
premise(repair(rig).returncode == 0, "the repair succeeds")

rig.compactor("new")
new = rig.replica("b").ready(60)
premise(new.write(op("delete", "customer"))[0] == 200, "the delete is saved")
premise(strong_rows(new) == {"before", "busy"}, "only that row is gone")
changes = rig.cli("changes", "--from=s")
listed = any(json.loads(it).get("deleted") for it in changes.stdout.splitlines())
reverted = rig.cli("revert", "--at=s", "--table=t", "--url", new.url, "--apply")
print(reverted.stdout + reverted.stderr)
is_back = "customer" in premise(strong_rows(new), "a strong read")
verdict(
    is_back or not (listed or changes.returncode),
    f"`changes` lists the delete: {listed}; the deleted row is back: {is_back}",
)
