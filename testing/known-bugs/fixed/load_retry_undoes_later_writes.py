"""One run of `load` writes each row once, although an answer is lost. A row that is erased before
the retry stays erased, and a register that is set meanwhile keeps its value.

Promises B8 (deleted rows stay deleted), D1 (a saved write counts once), U1 (a fault costs only
time).

CONTROL=1 delivers the answer, just as late.
"""

import os
import socket
import subprocess
import threading
from contextlib import suppress

from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=90)
rig.init()
rig.compactor("c")
replica = rig.replica("a").ready()
file = rig.folder / "shipments.csv"
file.write_text("id,status,n\nerased,booked,5\nshipped,booked,5\n")
relay, sent, go_on = socket.create_server(("127.0.0.1", 0)), threading.Event(), threading.Event()


def pump(source, sink, has_answers):
    """Holds the answer to the first increments until `go_on`, and then breaks the connection."""
    with suppress(OSError):
        while data := source.recv(65536):
            if not has_answers and b'"incr"' in data:
                sent.set()
            if has_answers and sent.is_set() and not go_on.is_set():
                go_on.wait()
                if not os.environ.get("CONTROL"):
                    break
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def serve():
    while True:
        near, far = relay.accept()[0], socket.create_connection(("127.0.0.1", replica.port))
        for ends in ((near, far, False), (far, near, True)):
            threading.Thread(target=pump, args=ends, daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
flags = f"--url=http://127.0.0.1:{relay.getsockname()[1]}", "--format=csv", "--table=t", "--key=id"
load = subprocess.Popen([rig.program, "load", *flags, "--counter=n", file], env=rig.environment())
try:
    premise(until(lambda: replica.count("erased") == 5, 20), "the application sees the loaded rows")
    later = op("delete", "erased"), op("set", "shipped", "status", value="sent")
    premise(replica.write(*later)[0] == 200, "its write is saved")
    go_on.set()
    premise(load.wait(60) == 0, "the load succeeds")
finally:
    load.kill()
erased, shipped = (replica.get(key, "pull=strong")[1]["row"] for key in ("erased", "shipped"))
status = shipped["registers"]["status"]
verdict(erased or status != "sent", f"the erased row is {erased}; the other's status is {status}")
