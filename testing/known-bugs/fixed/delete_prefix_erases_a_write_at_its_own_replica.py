"""`delete --prefix` erases a write that its own replica saves while the command runs.

docs/files.md, Deleting many rows: a row that is written to after the command began stays. The one
exception is "a write that another replica saves at the same moment". The general rule of
docs/conditions.md allows what happens here. `revert --delete-new` does the same.

Cause: the delete is a conditional write (`delete` in crates/bulk/src/delete.rs), which its replica
shows only once a tide has accepted it. A plain write in that time neither fails the condition nor
sees the delete. Here the gatherer is slow, and the write arrives half a second after the delete.

CONTROL=1 saves the write just before the delete arrives.
"""

import os
import socket
import threading
import time
from contextlib import suppress

from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=120)
rig.init()
rig.compactor("c").ready()
replica = rig.replica("a").ready()
relay, raced, answers = socket.create_server(("127.0.0.1", 0)), [], []


def pump(source, sink):
    with suppress(OSError):
        while data := source.recv(65536):
            if raced and b'"delete"' in data:
                if not os.environ.get("CONTROL"):
                    sink.sendall(data)
                    data = b""
                    time.sleep(0.5)
                answers.append(replica.write(op("set", raced.pop(), "new", value=1))[0])
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def serve():
    while True:
        near, far = relay.accept()[0], socket.create_connection(("127.0.0.1", replica.port))
        for ends in ((near, far), (far, near)):
            threading.Thread(target=pump, args=ends, daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
premise(replica.write(op("set", "k", "old", value=1))[0] == 200, "the row is saved")
rig.fault("c", delay_ms=400)
raced.append("k")
url = f"--url=http://127.0.0.1:{relay.getsockname()[1]}"
done = rig.execute("delete", "t", "--prefix=k", "--yes", url)
premise(done.returncode == 0 and until(lambda: answers, 10) == [200], "both succeed")
rig.fault("c")
status, read = replica.get("k", "pull=strong")
premise(status == 200, "the row is read")
verdict(read["row"] is None, f"the command says {done.stdout.strip()}; the row is {read['row']}")
