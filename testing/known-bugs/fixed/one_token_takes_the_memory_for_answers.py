"""A token that asks for large pages, and reads none, gets no other token's reads refused (S7).

CONTROL=1 asks for small pages."""

import json
import socket
import time
from collections import Counter

from _access import ask
from _faults import CONTROL
from rig import Rig, premise, until, verdict

rig = Rig("none", limit=240)
rig.init()
row = {"table": "t", "registers": {"v": "x" * 50_000}}
lines = "".join(json.dumps(row | {"key": f"k{n:03}"}) + "\n" for n in range(200))
rig.cli("import", "-", stdin=lines, check=True)
tokens = rig.folder / "tokens"
tokens.write_text("read greedy\nread modest\n")
rig.compactor("c")
a = rig.replica("a", "us-east", f"--token-file={tokens}").ready(60)


def read():
    return ask(a, "modest", "/v1/tables/t/rows?limit=200&timeout_ms=20000", timeout=25)[0]


premise(until(lambda: read() == 200, 40), "a page is read")
request = f"GET /v1/tables/t/rows?limit={1 if CONTROL else 150} HTTP/1.1\r\nHost: localhost\r\n"
unread, statuses = [], Counter()
for _ in range(6):
    for _ in range(16):
        unread.append(socket.create_connection(("127.0.0.1", a.port)))
        unread[-1].sendall(f"{request}Authorization: Bearer greedy\r\n\r\n".encode())
    time.sleep(1)
    statuses[read()] += 1
verdict(set(statuses) != {200}, f"the other token's reads got {dict(statuses)}")
