"""`load --add` and a plain `load` of the same file count once, although they overlap (O19).

A relay fixes the order. CONTROL=1 lets the plain run end first.
"""

import os
import socket
import threading
import time
from contextlib import suppress

from losing import in_background
from rig import Rig, premise, verdict

rig = Rig("none", limit=90)
rig.init()
rig.compactor("c")
replica = rig.replica("a").ready()
(file := rig.folder / "stock.csv").write_text("id,n\nk,5\n")


def begin_load(*flags):
    """Runs a load until it sends an increment. Returns a function that lets it end."""
    relay = socket.create_server(("127.0.0.1", 0))
    sent, go_on = threading.Event(), threading.Event()

    def pump(source, sink):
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
    url = f"--url=http://127.0.0.1:{relay.getsockname()[1]}"
    load = "load", "--format=csv", "--table=t", "--key=id", "--counter=n", url, file
    wait = in_background(lambda: rig.execute(*load, *flags).returncode)
    premise(sent.wait(20), "a load sends its write")
    return lambda: (go_on.set(), wait())[1]


end_plain = begin_load()
if os.environ.get("CONTROL"):
    end_plain()
end_add = begin_load(f"--add={int(time.time())}")
codes = end_plain(), end_add()
count = replica.count("k", query="pull=strong")
verdict(count != 5, f"the runs exit with {codes}; the counter is {count}, and should be 5")
