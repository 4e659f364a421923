"""A watch that is resumed within `keep` must get no `reset`, although a tide is lost (W3).

CONTROL=1 loses nothing."""

import os
import time

import wire
from rig import Rig, op, premise, verdict

PATH, ROWS = "/v1/tables/t/watch", 5

rig = Rig("none", limit=90)
rig.init("--snapshot-every=2s")
rig.compactor("c")
first = rig.replica("first").ready(60)
last_id = next(wire.events(first.port, PATH, None, 8))["id"]
for number in range(ROWS):
    premise(first.write(op("set", f"row{number}", "v", value=1))[0] == 200, "a write is saved")
    time.sleep(0.3)
time.sleep(8)
wanted = int(last_id.partition(".")[0]) + 2
tides = [key for key in rig.listing("tides/") if int(key[-12:]) == wanted]
premise(len(tides) == 1, "the tide is kept")
if not os.environ.get("CONTROL"):
    premise(rig.lose(tides[0]), "the tide is lost")
time.sleep(3)

second = rig.replica("second").ready(60)
events = [it["event"] for it in wire.events(second.port, PATH, last_id, 4) if "event" in it]
premise(events, "the watch is resumed")
print("verify exits with", rig.cli("verify").returncode)
verdict("reset" in events, f"{events.count('change')} changes, and {events.count('reset')} resets")
