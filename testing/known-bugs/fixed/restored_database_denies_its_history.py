"""A restored database on which nothing has run has every moment since the restore."""

import time

from _faults import save
from rig import Rig, verdict

RESTORED = "s3://test/restored"


def export_at(second):
    at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(second))
    return rig.execute("export", "--bucket", RESTORED, "--at", at)


rig = Rig("none", limit=120)
rig.init("--history=1h")
rig.compactor("c")
replica = rig.replica("r").ready(60)
save(replica, "k")
tide = replica.get("k", "pull=strong")[1]["version"]["tide"]
rig.cli("restore", f"--at=tide:{tide}", "--into", RESTORED, check=True)
time.sleep(4)
inside, before = export_at(time.time()), export_at(time.time() - 600)
verdict(
    '"key":"k"' not in inside.stdout or "before the history" not in before.stderr,
    f"a time inside gives {inside}, and one before {before}",
)
