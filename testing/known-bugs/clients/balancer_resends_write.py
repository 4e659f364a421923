"""Behind the shipped HAProxy configuration, a write that was answered `refused` appears, and a
client library's write counts twice.

The bucket is unreachable, returns for a moment, and is unreachable again. In that moment the
replicas take writes, but the balancer has not yet seen two good checks, so its backend `writes` is
empty and it routes `POST /v1/write` to the backend `reads`. That backend has `retry-on
empty-response 503`. The first replica stamps the write and answers 503 with the outcome `unknown`.
HAProxy sends the POST again to another replica, and passes on only that one's `refused`. A library
then makes a new key.

Promises: P3 (a refused write never appears), P1 and C1 (once), C2, and N2 (the balancer never
resends a write that it has sent).
Cause: `retry-on` of `backend reads` in deploy/haproxy/haproxy.cfg, which also gets writes whenever
`nbsrv(writes)` is 0.

CONTROL=1 sends the same writes at the same moment straight to a replica.
"""

import atexit
import json
import os
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPResponse
from pathlib import Path

from rig import Rig, call, op, premise, until, verdict

from tidemark import Client, RowId, WriteRefused, WriteUnknown

rig = Rig(limit=120)
rig.init()
rig.compactor("c")
replicas = [rig.replica(f"r{i}", "us-east", "--drain=5s") for i in range(3)]
for replica in replicas:
    replica.ready()

port, log = rig.ports.claim(), rig.folder / "haproxy.log"
config = Path("deploy/haproxy/haproxy.cfg").read_text()
config = config.replace("bind :7400", f"bind 127.0.0.1:{port}")
for i, replica in enumerate(replicas):
    config = config.replace(f"replica-{i}.example.com:7400", f"127.0.0.1:{replica.port}")
premise(":7400" not in config, "the configuration names only these replicas")
(rig.folder / "haproxy.cfg").write_text(config)
balancer = subprocess.Popen(
    ["haproxy", "-n", "500", "-f", rig.folder / "haproxy.cfg"], stderr=log.open("w")
)
atexit.register(balancer.kill)
premise(until(lambda: call(port, "GET", "/readyz")[0] == 200, 10), "the balancer starts")
target = replicas[0].port if os.environ.get("CONTROL") else port


def plain_write():
    """One request without a key, in one packet as curl sends it."""
    body = json.dumps({"ops": [op("incr", "plain", "n", by=1)]})
    head = f"POST /v1/write HTTP/1.1\r\nHost: x\r\nContent-Length: {len(body)}\r\n\r\n"
    with socket.create_connection(("127.0.0.1", target), 30) as connection:
        connection.sendall((head + body).encode())
        answer = HTTPResponse(connection)
        answer.begin()
        text = answer.read()
    return "saved" if answer.status == 200 else "refused" if b'"refused"' in text else "unknown"


def library_write():
    try:
        db.write([RowId("t", "library").incr("n")])
    except WriteRefused:
        return "refused"
    except WriteUnknown:
        return "unknown"
    return "saved"


def are_ready():
    return [call(replica.port, "GET", "/readyz")[0] == 200 for replica in replicas]


db = Client(f"http://127.0.0.1:{target}")
db.write([RowId("t", "warm").incr("n")])

for _ in range(5):
    rig.fault("all", cut="reset")
    premise(until(lambda: not any(are_ready()), 10), "the replicas notice the outage")
    time.sleep(2)
    seen = len(log.read_text())
    rig.fault("all")
    premise(until(lambda: all(are_ready()), 20, 0.01), "the replicas return")
    if "is UP" not in log.read_text()[seen:]:
        break
else:
    premise(False, "the replicas are ready before the balancer knows")

rig.fault("all", cut="reset")
with ThreadPoolExecutor() as pool:
    calls = {"plain": pool.submit(plain_write), "library": pool.submit(library_write)}
    time.sleep(8)
    rig.fault("all")
told = {key: it.result() for key, it in calls.items()}

premise(until(lambda: all(are_ready()), 20), "the replicas return for good")
time.sleep(3)
counts = {key: replicas[0].count(key, query="pull=strong") for key in told}
premise(all(isinstance(it, int) for it in counts.values()), f"strong reads work: {counts}")
allowed = {"saved": [1], "refused": [0], "unknown": [0, 1]}
verdict(
    any(counts[key] not in allowed[told[key]] for key in told),
    "; ".join(f"the {key} write was {told[key]} and counts {counts[key]} times" for key in told),
)
