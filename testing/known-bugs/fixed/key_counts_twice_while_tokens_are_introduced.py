"""One call of a library counts twice, if it has a limited token and fails over between a replica
with `--token-file` and one without. That is every fleet during the rolling restart that turns
tokens on, and every application that lists its own loopback replica before remote ones.

Breaks K1, C1 and D1, and docs/access.md, Limits: "a write counts once even if it is sent again with
another token, or with other limits". No page says that all replicas need a token file.

Cause: `Grant::stored_key` in crates/access/src/tokens.rs leaves the key without its alias if the
server has no tokens. So that server never looks under the hash of the rows, where the other one has
stored the receipt. The other direction works.

The first part is a queue that delivers ten messages twice. In the second, a relay loses the answer
to one call with the library's own key. CONTROL=1 gives the second replica a file in which the same
token has no limits."""

import os
import socket
import threading

from rig import Rig, premise, verdict

from tidemark import Client, RowId

TOKEN = "0123456789abcdef0123456789abcdef"
rig = Rig("none", limit=120)
rig.init()
rig.compactor("c")
limited, unlimited = rig.folder / "limited", rig.folder / "unlimited"
limited.write_text(f"write {TOKEN} table=t\n")
unlimited.write_text(f"write {TOKEN}\n")
first = rig.replica("first", "us-east", f"--token-file={limited}").ready()
flags = [f"--token-file={unlimited}"] if os.environ.get("CONTROL") else []
second = rig.replica("second", "us-east", *flags).ready()

queued, called = RowId("t", "queued"), RowId("t", "called")
for replica in first, second:
    with Client(replica.url, token=TOKEN) as db:
        for number in range(10):
            db.write([queued.incr("n")], idempotency_key=f"scans/{number}")

listener, lost = socket.create_server(("127.0.0.1", 0)), []


def copy(source, target):
    try:
        while data := source.recv(65536):
            if b'"saved"' in data:
                lost.append(data)
                break
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def relay():
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", first.port))
        for pair in ends, ends[::-1]:
            threading.Thread(target=copy, args=pair, daemon=True).start()


threading.Thread(target=relay, daemon=True).start()
db = Client([f"http://127.0.0.1:{listener.getsockname()[1]}", second.url], token=TOKEN)
db.write([called.incr("n")])
premise(lost, "the first answer is lost")
counts = [row.counters["n"] for row in db.read([queued, called], pull="strong").value]
verdict(counts != [10, 1], f"10 messages counted {counts[0]} times, and 1 call {counts[1]} times")
