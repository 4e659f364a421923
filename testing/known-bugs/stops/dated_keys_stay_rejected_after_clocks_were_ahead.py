"""After all clocks were a day ahead, new dated keys are rejected until that day has come (K4).

The horizon of keys never falls (crdt/src/key_window.rs). Correcting the clocks and restarting every
process does not help. CONTROL=1 has right clocks throughout."""

import time

from _faults import CONTROL, Clock, restart_fleet, settle, start_gatherer
from losing import create, dated
from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=240)
clock = Clock(rig, 0 if CONTROL else 86_400)
rig.cli("init", "--retire-after=3s", variables=clock.env, check=True)
start_gatherer(rig, env=clock.env)
a = rig.replica("a", env=clock.env).ready(60)
settle(a)
premise(until(lambda: create(a, "x", key="plain") == "saved", 40), "a keyed write")
time.sleep(5)
clock.set(0)
time.sleep(2)
new = restart_fleet(rig)[1].ready(60)
codes = []


def is_saved():
    key = {"Idempotency-Key": dated("tidemark:", len(codes))}
    status, answer = new.api("POST", "/v1/write", {"ops": [op("incr", "x", "n", by=1)]}, 8, key)
    codes.append(answer.get("code", "saved"))
    return status == 200


until(is_saved, 30, 1)
premise(codes[-1] in ("saved", "key_expired"), f"an answer other than {codes[-1]}")
verdict(codes[-1] == "key_expired", f"with right clocks, a key that is dated now gets {codes[-1]}")
