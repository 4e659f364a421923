"""One token's unread page of 30 MB gets another token's page of that size refused (S7).

Only one answer at a time may take more than half of the general memory for answers
(replica/src/admission/memory/fair_pool.rs). CONTROL=1 leaves a page of 10 MB unread."""

import json
import socket

from _access import ask
from _faults import CONTROL
from rig import Rig, premise, verdict

rig = Rig("none", limit=240)
rig.init()
row = {"table": "t", "registers": {"v": "x" * 50_000}}
lines = "".join(json.dumps(row | {"key": f"k{n:03}"}) + "\n" for n in range(600))
rig.cli("import", "-", stdin=lines, check=True)
tokens = rig.folder / "tokens"
tokens.write_text("read greedy\nread modest\n")
rig.compactor("c")
a = rig.replica("a", "us-east", f"--token-file={tokens}").ready(60)
page = "/v1/tables/t/rows?timeout_ms=20000&limit="
unread = socket.create_connection(("127.0.0.1", a.port))
request = f"GET {page}{200 if CONTROL else 600} HTTP/1.1\r\nHost: localhost\r\n"
unread.sendall(f"{request}Authorization: Bearer greedy\r\n\r\n".encode())
premise(unread.recv(12).endswith(b"200"), "the first page is answered")
status = ask(a, "modest", f"{page}600", timeout=25)[0]
verdict(status == 429, f"the other token's read got {status}")
