#!/usr/bin/env python3
"""Someone with no token keeps a token holder's new connections out, by opening silent ones.

The API's page promises that silent or slow connections without a token cannot keep others out. But a new connection looks like any
other until its first request has arrived, and when 256 more than `--max-connections` are open, the oldest of those is closed. So a
client is cut off if that many connect while its request, or its TLS handshake, is on its way. With the default limit that takes
8,448; here the limit is 16, and the stranger opens 400. The token holder has the stranger's address, as behind one proxy or NAT.
FLOOD=control opens 100. FROM=127.0.0.2 gives the stranger an address of its own."""
import socket
from rig import *

rig = Rig(18440, limit=110); rig.init(); rig.compactor("c")
open(rig.dir + "/tokens", "w").write("write hands\n")
a = rig.replica("a", "us-east", "--token-file", rig.dir + "/tokens", "--max-connections", "16").ready(60)
COUNT, SOURCE = 100 if os.environ.get("FLOOD") == "control" else 400, (os.environ.get("FROM", "127.0.0.1"), 0)

def attempt():
    client = http.client.HTTPConnection("127.0.0.1", a.port, timeout=30); client.connect()
    silent = [socket.create_connection(("127.0.0.1", a.port), 30, SOURCE) for _ in range(COUNT)]
    call(a.port, "GET", "/healthz", timeout=30)  # Connections are accepted in order, so all of those have been.
    try:
        client.request("GET", "/v1/status", headers={"Authorization": "Bearer hands"})
        return client.getresponse().status
    except (OSError, http.client.HTTPException): return "closed"
    finally:
        for s in silent + [client]: s.close()
        until(lambda: a.metric("tidemark_http_connections") < 10, 10)

answers = [attempt() for _ in range(3)]
verdict(answers != [200] * 3, f"a token holder's first requests, each sent after {COUNT} silent connections had opened: {answers}")
