"""The token of a session that only watches grows with each replica that it has met, until the
libraries reject it (C11, C5). A replica that has restarted counts as another one.

After about 400 it has 16 KiB. Then Python's `session()` fails, and in Rust reads and writes do.
Here the replicas restart in turn behind one address.

Cause: `_covering` in Python's _session.py, and `covering` in the other libraries, keep a token for
every log, however long ago a tide has covered it. Only the answer to a call replaced them.
CONTROL=1 makes one read now and then.
"""

import queue
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from _faults import CONTROL
from rig import Rig, op, premise, verdict

from tidemark import Client

RESTARTS = 440
rig = Rig("none", limit=400)
rig.init()
rig.compactor("c").ready()
ready = queue.Queue()
for started in [rig.replica(f"r{n}", "us-east", "--threads=1") for n in range(10)]:
    ready.put(started.ready())
relay = socket.create_server(("127.0.0.1", rig.ports.claim()))


def pump(source, sink):
    with source, suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def serve():
    while True:
        near, far = relay.accept()[0], socket.create_connection(("127.0.0.1", replica.port))
        for ends in ((near, far), (far, near)):
            threading.Thread(target=pump, args=ends, daemon=True).start()


def restart(node):
    node.stop()
    ready.put(node.start().ready())


threading.Thread(target=serve, daemon=True).start()
db, failure = Client(f"http://127.0.0.1:{relay.getsockname()[1]}"), None
with ThreadPoolExecutor(10) as restarts:
    for count in range(1, RESTARTS + 1):
        replica = ready.get()
        with db.watch("t", f"k{count}") as changes:
            premise(replica.write(op("incr", f"k{count}", "n", by=1))[0] == 200, "a write is saved")
            next(changes)
        if CONTROL and count % 100 == 0:
            db.tables()
        try:
            db.session()
        except ValueError as error:
            failure = error
            break
        done = restarts.submit(restart, replica)
        if CONTROL and count % 100 == 0:
            # The read's connection must not take the next watch.
            done.result()
verdict(failure, f"after {count} replicas the token has {len(db.session_token)} bytes: {failure}")
