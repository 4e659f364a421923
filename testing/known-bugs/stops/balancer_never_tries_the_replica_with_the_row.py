"""N1, docs/deploying.md: behind the shipped HAProxy file, "an outage of the bucket fails no read of
a row that the replicas hold". One of three replicas has `--hold all`, and the others `--hold hot`.
While the bucket is down, some clients get 503 `unavailable` for a cold row, however often they ask.

Cause: the backend `reads` of deploy/haproxy/haproxy.cfg hashes the client's address, and a retry
avoids only the server that has just failed. So its three tries go to A, B and A, and never to C.

CASE=batch reads 1,000 rows. That request exceeds `tune.bufsize`, so it gets only one try.
CONTROL=1 gives the library the replicas' own URLs.
"""

import json
import os
from concurrent.futures import ThreadPoolExecutor

from _balancer import SOURCES, begin_outage, post, start_balancer
from rig import Rig, premise, until, verdict

from tidemark import Client, RowId

KEYS = [f"k{n:05}" for n in range(5000, 6000 if os.environ.get("CASE") == "batch" else 5001)]

rig = Rig("none", limit=200)
rig.init()
rows = (
    {"table": "t", "key": f"k{n:05}", "registers": {"v": os.urandom(100).hex()}}
    for n in range(50_000)
)
rig.cli("import", "-", stdin="".join(json.dumps(row) + "\n" for row in rows), check=True)
rig.compactor("c")
holds = enumerate(["hot", "hot", "all"])
replicas = [rig.replica(f"r{n}", "us-east", f"--hold={hold}").ready(60) for n, hold in holds]
port = start_balancer(rig, replicas)


def read(port, source=SOURCES[0], keys=KEYS):
    return post(port, "/v1/read", {"rows": [{"table": "t", "key": key} for key in keys]}, source)[0]


unread = ([f"k{n:05}"] for n in range(49_999, 0, -300))


def holds_all():
    return read(replicas[2].port, keys=next(unread)).getheader("Tidemark-Cache") == "hit"


premise(until(holds_all, 30), "the third replica has downloaded the rows")
begin_outage(rig, replicas)
premise([read(it.port).status for it in replicas] == [503, 503, 200], "only the third has the row")

if os.environ.get("CONTROL"):
    with Client([it.url for it in replicas]) as db:
        found = db.read([RowId("t", key) for key in KEYS]).value
    verdict(None in found, "the library finds the replica that has the row")


def always_fails(source):
    return not until(lambda: read(port, source).status == 200, 10)


with ThreadPoolExecutor(len(SOURCES)) as threads:
    failed = sum(threads.map(always_fails, SOURCES))
verdict(failed, f"{failed} of {len(SOURCES)} clients could not read what a replica holds, for 10 s")
