"""A pause and one late PUT leave a segment until `repair`, and `verify` names its write (P6).

The replica is paused until its log is retired. It then deletes the log's seals, and its PUT lands
in the free slot. That looks like a saved write whose carrier is lost (log/src/stranded.rs).
CONTROL=1 never lets the PUT land."""

import os
import time

from losing import create, log_seals, puts_segment
from proxy import Proxy
from rig import Rig, premise, until, verdict

rig = Rig("none", limit=300)
rig.init("--retire-after=20s")
via = Proxy(rig)
rig.compactor("c")
writer = rig.replica("a", env=via.env).ready(60)
premise(create(writer, "first") == "saved", "a first write is saved")
delayed = []
via.rule = lambda r, forward: delayed.append(r) if puts_segment(r) else forward()
premise(create(writer, "late", seconds=1) == "unknown", "the next one is on its way")
writer.freeze()
premise(until(lambda: log_seals(rig), 60), "the log is sealed")
time.sleep(3)
writer.thaw()
premise(until(lambda: not log_seals(rig), 60), "the replica deletes its seals")
via.rule = lambda _, forward: forward()
if not os.environ.get("CONTROL"):
    via.send(delayed[0])

is_clean = until(lambda: "t/late" not in rig.cli("verify").stdout, 30, 2)
verdict(not is_clean, "verify says: " + " ".join(rig.cli("verify").stdout.split()))
