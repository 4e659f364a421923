"""A replica starts on a database that `restore` has just made, while LIST fails (L4).

CONTROL=1 starts the replica on the original."""

import os

from losing import BUSY, create, is_ready
from proxy import Proxy
from rig import DATABASE_URL, Rig, premise, until, verdict

RESTORED = "s3://test/restored"
rig = Rig("none", limit=150)
rig.init("--history=1h")
rig.compactor("c")
a = rig.replica("a").ready(60)
premise(until(lambda: create(a, "old") == "saved", 30), "a write is saved")
rig.execute("snapshot", "create", "--bucket", DATABASE_URL, "s", check=True)
rig.cli("restore", "--at=s", f"--into={RESTORED}", check=True)

via = Proxy(rig, lambda request, forward: BUSY if request.is_list else forward())
b = rig.replica("b", env=via.env, bucket=DATABASE_URL if os.environ.get("CONTROL") else RESTORED)
works = is_ready(b, 25) and until(lambda: create(b, "new") == "saved", 30)
waits = b.log.read_text().count("waiting for LIST")
verdict(not works, f"the replica saves a write: {bool(works)}; it waited for LIST {waits} times")
