"""A delayed write of `load` does not repeat what another run has loaded (O19).

While the write is on its way, a run with `--keep-counters` loads its rows, and their counters go
back to zero. CONTROL=1 leaves one in stock.
"""

import os
import socket
import subprocess
import threading
from contextlib import suppress

from rig import Rig, op, premise, verdict

rig = Rig("none", limit=90)
rig.init()
rig.compactor("c")
replica = rig.replica("a").ready()
file = rig.folder / "stock.csv"
file.write_text("id,n\nk,5\n")
relay, sent, go_on = socket.create_server(("127.0.0.1", 0)), threading.Event(), threading.Event()


def pump(source, sink):
    """Holds the increments until `go_on`."""
    with suppress(OSError):
        while data := source.recv(65536):
            if b'"incr"' in data:
                sent.set()
                go_on.wait()
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def serve():
    while True:
        near, far = relay.accept()[0], socket.create_connection(("127.0.0.1", replica.port))
        for ends in ((near, far), (far, near)):
            threading.Thread(target=pump, args=ends, daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
load = "load", "--format=csv", "--table=t", "--key=id", "--counter=n", file
url = f"--url=http://127.0.0.1:{relay.getsockname()[1]}"
first = subprocess.Popen([rig.program, *load, url], env=rig.environment())
left = 1 if os.environ.get("CONTROL") else 0
try:
    premise(sent.wait(20), "the first load sends its write")
    rig.execute(*load, f"--url={replica.url}", "--keep-counters", check=True)
    premise(replica.write(op("incr", "k", "n", by=left - 5))[0] == 200, "the stock is sold")
    go_on.set()
    first.wait(60)
finally:
    first.kill()
count = replica.count("k", query="pull=strong")
verdict(count != left, f"the counter is {count}, and should be {left}")
