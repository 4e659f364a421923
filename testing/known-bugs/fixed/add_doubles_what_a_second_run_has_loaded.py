"""Finishing a load with the `--add` that it names doubles counters that its second run has written.

Promise O19, and docs/files.md: `--add` "leaves out what a run of the same file has written within
`remember`".

1. An application creates one of the file's counters during the load, which stops.
2. The operator deletes that row, and runs the load again. That writes the row and its neighbours,
   and stops in the same way further on.
3. The operator finishes with `--add`.

CONTROL=1 leaves step 1 out.
"""

import os
import socket
import threading
import time
from contextlib import suppress

from rig import Rig, op, premise, verdict

rig = Rig("none", limit=120)
rig.init()
rig.compactor("c")
replica = rig.replica("a").ready()
keys = [f"row-{it:02}" for it in range(32)]
file = rig.folder / "stock.csv"
file.write_text("id,n\n" + "".join(f"{key},5\n" for key in keys))
relay, raced = socket.create_server(("127.0.0.1", 0)), []


def pump(source, sink):
    """The application counts the `raced` row just before the load does."""
    with suppress(OSError):
        while data := source.recv(65536):
            if raced and b'"incr"' in data and raced[0].encode() in data:
                key = raced.pop()
                replica.write(op("incr", key, "n", by=1))
                replica.get(key, "pull=strong")
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def serve():
    while True:
        near, far = relay.accept()[0], socket.create_connection(("127.0.0.1", replica.port))
        for ends in ((near, far), (far, near)):
            threading.Thread(target=pump, args=ends, daemon=True).start()


def load(*flags):
    url = f"--url=http://127.0.0.1:{relay.getsockname()[1]}"
    layout = "--format=csv", "--table=t", "--key=id", "--counter=n"
    done = rig.execute("load", url, "--window=1KiB", *layout, *flags, file)
    print(done.stdout + done.stderr, end="")
    return done


threading.Thread(target=serve, daemon=True).start()
if not os.environ.get("CONTROL"):
    raced.append(keys[0])
    premise(keys[0] in load().stderr, "the first run stops at the first row")
    premise(replica.write(op("delete", keys[0]))[0] == 200, "that row is deleted")
raced.append(keys[-1])
premise(keys[-1] in load().stderr, "the next run stops at the last row")
premise(load(f"--add={int(time.time())}").returncode == 0, "the load is finished")
counts = [replica.count(key, query="pull=strong") for key in keys]
verdict(counts != [5] * 31 + [6], f"the counters are {counts}; all but the last should be 5")
