"""One limited read token, such as that of a customer's public tracking page, keeps every other read
token from connecting. Breaks S7 (docs/server-limits.md: "Give clients that must not harm each other
different tokens"; docs/access.md suggests giving such a token to a page's visitors). No fault is
needed.

The token opens watches, one to a connection, until it gets 429. `Slots` in crates/http/src/slots.rs
knows only a token's role (`Peer::confirm`), so no part of `--max-connections` is kept for other
tokens, as a part of `--max-requests` is. The limit is lowered here only to spare file descriptors.

CONTROL=1 opens ten watches."""

import os
import socket
import time
from collections import Counter

from _access import ask
from rig import Rig, premise, verdict

rig = Rig("none", limit=120)
rig.init()
tokens = rig.folder / "tokens"
tokens.write_text("read acme table=t prefix=acme/\nread beta table=t prefix=beta/\n")
rig.compactor("c")
replica = rig.replica("r", "us-east", f"--token-file={tokens}", "--max-connections=512").ready(60)


def read():
    return ask(replica, "beta", "/v1/tables/t/rows/beta%2F1")[0]


premise(read() == 200, "beta reads")
request = (
    b"GET /v1/tables/t/watch?prefix=acme/ HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer acme\r\n\r\n"
)
watches = []
for _ in range(10 if os.environ.get("CONTROL") else 512):
    watch = socket.create_connection(("127.0.0.1", replica.port), 5)
    watch.sendall(request)
    watches.append(watch) if watch.recv(4096).startswith(b"HTTP/1.1 200") else watch.close()
answers = Counter((read(), time.sleep(0.5))[0] for _ in range(30))
verdict(
    answers[200] < 30,
    f"beside {len(watches)} idle watches of one token, another token's reads got {dict(answers)}",
)
