"""`revert` leaves a bad value in a row that was deleted *before* the snapshot, and succeeds (H9).

The row is deleted and written again while nobody gathers, and the snapshot has both writes.
`revert --apply` says that the row was "deleted since", although `changes --from` lists no delete.
It advises `--undelete`, which also brings back the rows that really were erased.

Cause: `deleted_since` (crates/admin/src/history/changes.rs) takes every tombstone after the
snapshot's tide. Unlike `print`, it does not leave out what the snapshot has ahead of the tides.

CONTROL=1 lets the compactor run.
"""

import os

from launcher import DATABASE_URL
from rig import Rig, op, premise, verdict

CONTROL = os.environ.get("CONTROL")
rig = Rig("none", limit=120)
rig.init("--history=1h")
compactor = rig.compactor("c")
replica = rig.replica("a").ready()


def save(operation):
    premise(replica.write(operation)[0] == 200, "a write is saved")


save(op("set", "k", "v", value="old"))
if not CONTROL:
    compactor.kill()
save(op("delete", "k"))
save(op("set", "k", "v", value="good"))
replica.kill()
rig.execute("snapshot", "create", "--bucket", DATABASE_URL, "before", check=True)
if not CONTROL:
    compactor.start()
replica.start().ready()
save(op("set", "k", "v", value="bad"))

done = rig.cli("revert", "--url", replica.url, "--at=before", "--table=t", "--apply")
status, answer = replica.get("k", "pull=strong")
premise(status == 200, "the row is read")
value = answer["row"]["registers"]["v"]
verdict(
    done.returncode == 0 and value != "good",
    f"{done.stdout}{done.stderr}revert exits with {done.returncode}, and the row has {value!r}",
)
