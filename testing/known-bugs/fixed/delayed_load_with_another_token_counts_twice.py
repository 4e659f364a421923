"""A delayed write of `load` does not repeat what a run with another token has loaded (O19).

REVERSE=1 swaps the tokens. CONTROL=1 gives both runs the same.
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
LIMITED, UNLIMITED = "1" * 32, "2" * 32
(tokens := rig.folder / "tokens").write_text(f"write {LIMITED} table=t\nwrite {UNLIMITED}\n")
early, late = (UNLIMITED, LIMITED) if os.environ.get("REVERSE") else (LIMITED, UNLIMITED)
replica = rig.replica("a", "us-east", f"--token-file={tokens}").ready()
shop = rig.replica("shop").ready()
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
rig.variables["TIDEMARK_TOKEN"] = early
first = subprocess.Popen([rig.program, *load, url], env=rig.environment())
rig.variables["TIDEMARK_TOKEN"] = early if os.environ.get("CONTROL") else late
try:
    premise(sent.wait(20), "the first load sends its write")
    rig.execute(*load, f"--url={replica.url}", "--keep-counters", check=True)
    premise(shop.write(op("incr", "k", "n", by=-5))[0] == 200, "the stock is sold")
    premise(shop.count("k", query="pull=strong") == 0, "none is left")
    go_on.set()
    first.wait(60)
finally:
    first.kill()
count = shop.count("k", query="pull=strong")
verdict(count != 0, f"the counter is {count}, and should be 0")
