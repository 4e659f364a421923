"""A quorum goes on by itself after one lost tide, while one other bucket is down (promises Q1 and
Q2).

1. Sydney's bucket is down for a moment, so some tides are only in US-East and London.
2. The compactor and the replica are killed. Sydney is back.
3. US-East loses one of those tides, but not its twin. London is down.
4. A new compactor and a new replica must read past that tide.

BOTH=1 leaves London up, and has it lose that slot too.
CONTROL=1 leaves the tide in place.
"""

import os
import time

from _quorum import REGIONS, Quorum, say
from rig import op, premise, until, verdict

rig = Quorum("--retire-after=5s", "--snapshot-every=60s", limit=170)
compactor = rig.start("compactor", "first", "us-east")
replica = rig.start("replica", "writer", "us-east").ready(60)
premise(until(compactor.gathers, 30), "the compactor gathers")
time.sleep(3)
rig.fault_at("sydney", cut="reset")
time.sleep(1)
for _ in range(4):
    premise(replica.write(op("incr", "row", "n", by=1))[0] == 200, "a write is saved")
time.sleep(0.7)
compactor.kill(), replica.kill()
rig.fault_at("sydney")
time.sleep(1)

tide = sorted(rig.objects("us-east", "tides/"), key=lambda it: it[-12:])[-8]
holders = [it for it in REGIONS if tide in rig.objects(it, "tides/")]
premise(holders == ["us-east", "london"], f"two places have the tide: {holders}")
if not os.environ.get("CONTROL"):
    rig.object("us-east", "DELETE", tide)
if os.environ.get("BOTH"):
    rig.object("london", "DELETE", tide)
else:
    rig.fault_at("london", cut="reset")

compactor = rig.start("compactor", "second", "us-east")
replica = rig.start("replica", "reader", "us-east")


def is_served():
    return replica.count("row", query="pull=strong") == 4


served = until(is_served, 40)
if not served:
    say("the compactor's log:", compactor.log.read_text()[-400:])
    say("a write:", replica.write(op("incr", "other", "n", by=1)))
    done = rig.cli("repair", "--accept-loss")
    say("repair:", done.returncode, (done.stdout + done.stderr).strip())
    say("served after the repair:", bool(until(is_served, 20)))
verdict(not served, f"served within 40 s: {bool(served)}")
