"""C3, C1: a Python client never fails back to a replica whose check takes over 250 ms, and stalls a
call every 4 s for it.

The client lists a replica at a round trip of 150 ms and one at 300 ms (the brief's), with TLS. The
nearer one is restarted. "It fails back within 1 to 4 s", and TypeScript does. Python stays at the
far one for good. A new connection takes three round trips with TLS, so on a real network 84 ms is
enough (and 126 ms without TLS). This relay adds no time to TCP's own handshake.

Cause: `_probe_nearer_replica` in `_fleet.py` gives /readyz `PROBE_TIMEOUT` (0.25 s) for connecting,
the handshake and the answer. A probe that runs out of time closes its connection, so the next
begins anew. TypeScript and Rust allow 1 s, in the background.

Variants: CLIENT=ts passes. CONTROL=1 puts the nearer replica at 40 ms.
"""

import asyncio
import atexit
import os
import subprocess
import sys
import threading
import time

from _programs import CONTROL, database
from rig import premise, until, verdict

PYTHON = """
import sys, time
from tidemark import Client
db = Client(sys.argv[2:], tls_ca=sys.argv[1])
while True:
    print(db.status()["name"], flush=True)
    time.sleep(0.1)
"""
TS = """
const { Client } = await import(process.cwd() + "/clients/typescript/dist/node.js");
const tlsCa = (await import("node:fs")).readFileSync(process.argv[1]);
const db = new Client(process.argv.slice(2), { tlsCa });
for (;;) { console.log((await db.status()).name); await new Promise((go) => setTimeout(go, 100)); }
"""
loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()


def link(node, round_trip):
    async def carry(reader, writer):
        try:
            while data := await reader.read(65536):
                loop.call_later(round_trip / 2, writer.write, data)
        except OSError:
            pass
        loop.call_later(round_trip / 2, writer.close)

    async def serve(reader, writer):
        try:
            back, forth = await asyncio.open_connection("127.0.0.1", node.port)
        except OSError:
            return writer.close()
        await asyncio.gather(carry(reader, forth), carry(back, writer))

    server = asyncio.run_coroutine_threadsafe(
        asyncio.start_server(serve, "127.0.0.1", 0), loop
    ).result()
    return f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"


rig = database()
cert, key = rig.folder / "cert.pem", rig.folder / "key.pem"
make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN=r"
make += " -addext subjectAltName=IP:127.0.0.1"
subprocess.run([*make.split(), "-keyout", key, "-out", cert], check=True, capture_output=True)
near, far = (
    rig.replica(name, "us-east", f"--tls-cert={cert}", f"--tls-key={key}")
    for name in ("near", "far")
)


def is_ready(node):
    ask = [
        "curl",
        "-fs",
        "--noproxy",
        "*",
        "--cacert",
        cert,
        f"https://127.0.0.1:{node.port}/readyz",
    ]
    return until(lambda: subprocess.run(ask, capture_output=True).returncode == 0, 60)


premise(is_ready(near) and is_ready(far), "both replicas are ready")
program = (
    ["node", "--input-type=module", "-e", TS]
    if os.environ.get("CLIENT") == "ts"
    else [sys.executable, "-c", PYTHON]
)
app = subprocess.Popen(
    [*program, cert, link(near, 0.04 if CONTROL else 0.15), link(far, 0.3)],
    stdout=subprocess.PIPE,
    text=True,
)
atexit.register(app.kill)
names = []
threading.Thread(
    target=lambda: [names.append(line.strip()) for line in app.stdout], daemon=True
).start()
premise(until(lambda: names[-3:] == ["near"] * 3, 20), "the client uses the nearer replica")
near.kill()
premise(until(lambda: names[-1] == "far", 20), "the client fails over")
premise(is_ready(near.start()), "the nearer replica is back")
began, calls = time.time(), len(names)
is_back = until(lambda: names[-1] == "near", 40)
premise(app.poll() is None, "the application runs")
verdict(
    not is_back,
    f"the client is {'' if is_back else 'not '}back "
    f"after {time.time() - began:.0f} s and {len(names) - calls} calls",
)
