"""After a suspend that stops both clocks, no write that waited in a socket brings back a row that
was deleted during the suspend (B8).

The suspend is SIGSTOP, with libfaketime taking its length off both clocks. The first answer after
it can be a tide with the delete. That is a race, so there are 12 rounds, on a store without
latency. CONTROL=1 lets the clocks run. LATER=1 sends the delete 2 s into the suspend, so that it is
not in the first tide.
"""

import json
import os
import socket
import time

from launcher import clock_variables
from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=150)
rig.init()
rig.compactor("c")
offset = rig.folder / "offset"
offset.write_text("+0\n")
clocks = clock_variables(FAKETIME_TIMESTAMP_FILE=str(offset), FAKETIME_NO_CACHE="1")
clocks |= {"FAKETIME_DONT_FAKE_MONOTONIC": "0", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
other, sleeper = rig.replica("other").ready(), rig.replica("sleeper", env=clocks).ready(60)


def send(key):
    body = json.dumps({"ops": [op("incr", key, "n", by=1)]})
    head = f"POST /v1/write HTTP/1.1\r\nHost: x\r\nContent-Length: {len(body)}\r\n\r\n"
    connection = socket.create_connection(("127.0.0.1", sleeper.port), 15)
    connection.sendall((head + body).encode())
    return connection


missed, saved, revived = 0, 0, []
for number in range(12):
    keys = [f"{number}-{it}" for it in range(60)]
    premise(other.write(*[op("set", it, "v", value=1) for it in keys])[0] == 200, "rows are saved")
    time.sleep(1.5)
    premise(until(lambda: sleeper.write(op("incr", "z", "n", by=1))[0] == 200, 20), "it is awake")
    sleeper.freeze()
    began, waiting = time.time(), [send(it) for it in keys]
    time.sleep(2 if os.environ.get("LATER") else 0)
    premise(other.write(*[op("delete", it) for it in keys])[0] == 200, "the delete is saved")
    time.sleep(began + 5 - time.time())
    missed += 0 if os.environ.get("CONTROL") else time.time() - began - 0.02
    offset.write_text(f"-{missed:.3f}\n")
    sleeper.thaw()
    saved += sum(it.recv(12).endswith(b"200") for it in waiting)
    status, answer = other.api("GET", f"/v1/tables/t/rows?prefix={number}-&pull=strong")
    premise(status == 200, "a strong scan works")
    if revived := answer["rows"]:
        break
verdict(revived, f"{number + 1} rounds: {saved} waiting writes were saved, {len(revived)} revived")
