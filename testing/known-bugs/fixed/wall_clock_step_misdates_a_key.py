"""Behind a proxy, a write is saved although the client's wall clock has stepped by over `remember`,
and the replica is silent about the time: here it is paused for 5 s, well within `retry_for`.

CONTROL=1 leaves the clock alone. FAULT=none and FAULT=cut leave the replica running, or cut it
off from the bucket.
"""

import os
import socket
import threading
import time
from contextlib import suppress

from rig import Rig, premise, until, verdict

from tidemark import Client, RowId, WriteRefused, WriteUnknown

rig = Rig("none", limit=120)
rig.init()
rig.compactor("c")
replica = rig.replica("a").ready()
relay = socket.create_server(("127.0.0.1", 0))


def pump(source, sink):
    with suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def serve():
    while True:
        near, far = relay.accept()[0], socket.create_connection(("127.0.0.1", replica.port))
        for ends in ((near, far), (far, near)):
            threading.Thread(target=pump, args=ends, daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
# The client's clock is two hours behind, until it is corrected.
now = time.time
if not os.environ.get("CONTROL"):
    time.time = lambda: now() - 7200
db = Client(f"http://127.0.0.1:{relay.getsockname()[1]}", retry_for=40)
write = [RowId("t", "k").incr("n")]
db.write(write)
time.time = now
fault = os.environ.get("FAULT", "pause")
if fault == "pause":
    replica.freeze()
    threading.Timer(5, replica.thaw).start()
elif fault == "cut":
    rig.fault("all", cut="reset")
    premise(until(lambda: replica.api("GET", "/readyz")[0] == 503, 30), "the replica is cut off")
    threading.Timer(2, rig.fault, ["all"]).start()
try:
    db.write(write)
except (WriteRefused, WriteUnknown) as error:
    verdict(True, f"the write failed: {error!r}")
verdict(False, "the write is saved")
