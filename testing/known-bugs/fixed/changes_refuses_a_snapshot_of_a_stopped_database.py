"""`changes --from NAME` takes a snapshot that was made while nobody gathered (H4).

Such a snapshot has saved writes of a later tide, which must not be listed. CONTROL=1 lets the
compactor run.
"""

import os

from launcher import DATABASE_URL
from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=90)
rig.init("--history=1h")
compactor = rig.compactor("c")
replica = rig.replica("a").ready()
if not os.environ.get("CONTROL"):
    compactor.kill()
premise(replica.write(op("incr", "k", "n", by=1))[0] == 200, "the write is saved")
replica.kill()
rig.execute("snapshot", "create", "--bucket", DATABASE_URL, "before", check=True)
if not os.environ.get("CONTROL"):
    compactor.start()
premise(
    until(lambda: "k" in rig.cli("changes", "--from=tide:1").stdout, 30), "the write is gathered"
)
done = rig.cli("changes", "--from=before")
verdict(
    done.returncode or done.stdout, f"changes exits with {done.returncode}: {done.stderr.strip()}"
)
