"""A live query takes on another filter at its next failover, if the caller has reused its `equals`
list.

Promise: a live query keeps its query's rows current, and misses no change when it fails over
(docs/queries.md, docs/clients.md). A program that opens one for each depot may well reuse one list.

Cause: the clients keep the caller's own object, and encode it again at each connection:
`Query.equals` in clients/python/src/tidemark/_calls.py, and `options` in
clients/typescript/src/live-query.ts. The stream resumes from its bookmark with the new values, so
it has old rows of one depot and new rows of the other, with no error and no `Reset`. This script
shows Python's.

CONTROL=1 leaves the list as it is.
"""

import os
import threading

from rig import Rig, op, premise, until, verdict

from tidemark import Client

rig = Rig("none", limit=120)
rig.init()
rig.compactor("c")
a, b = (rig.replica(it, "us-east", "--hold=all", "--index=t.i=depot") for it in "ab")
for node in (a, b):
    node.ready()
    premise(
        until(
            lambda node=node: node.api("POST", "/v1/query", {"table": "t", "index": "i"})[0] == 200,
            20,
        ),
        "an index",
    )


def save(**depots):
    premise(
        b.write(*[op("set", key, "depot", value=it) for key, it in depots.items()])[0] == 200,
        "a write",
    )


def read(live):
    for _ in live:
        pass


save(syd1="SYD", lhr1="LHR")
wanted = ["SYD"]
with Client([a.url, b.url]) as db, db.live_query("t", "i", wanted, pull="strong") as live:
    threading.Thread(target=read, args=[live], daemon=True).start()
    if not os.environ.get("CONTROL"):
        wanted[0] = "LHR"
    a.kill()
    save(syd2="SYD", lhr2="LHR")
    premise(until(lambda: len(live.rows) > 1, 20), "the live query fails over")
    keys = sorted(live.rows)
    verdict(keys != ["syd1", "syd2"], f"the live query of SYD has {keys}")
