"""`/v1/tables` lists exactly the tables that have a row, also after a row of over 128 KiB has lost
its members by `remove` and its counter by `unset_counter`, and before any compaction.

CONTROL=1 gives the row no counter."""

import os
import time

from rig import Rig, op, premise, verdict

CONTROL = os.environ.get("CONTROL") == "1"

rig = Rig(limit=170)
rig.init()
rig.compactor("compactor")
replica = rig.replica("replica", "us-east").ready(60)

members = [f"parcel-{number:04}-" + "x" * 300 for number in range(900)]
count = [] if CONTROL else [op("incr", "hub", "parcels", by=len(members))]
status, _ = replica.write(*count, *(op("add", "hub", "waiting", member=it) for it in members))
premise(status == 200, "the row is created")
premise(replica.get("hub", "pull=strong")[1].get("row"), "the row is read")

ops = [op("remove", "hub", "waiting", member=it) for it in members]
ops += [] if CONTROL else [op("unset_counter", "hub", "parcels")]
exists = {"table": "t", "key": "hub", "exists": True}
status, answer = replica.api("POST", "/v1/write", {"if": [exists], "ops": ops})
premise(status == 200, f"the row is emptied: {status} {answer}")
session = {"Tidemark-Session": answer["session"]}

began, wrong, judged = time.time(), [], 0
while time.time() < began + 40:
    status, scan = replica.api("GET", "/v1/tables/t/rows", headers=session)
    other_status, tables = replica.api("GET", "/v1/tables", headers=session)
    if status == other_status == 200:
        premise(not scan["rows"], "the table has no row")
        judged += 1
        if "t" in tables["tables"]:
            wrong.append(time.time() - began)
        elif judged > 10:
            break
    time.sleep(0.2)

premise(judged, "the tables are listed")
until = f", until {wrong[-1]:.0f} s after the last write" if wrong else ""
verdict(wrong, f"{len(wrong)} of {judged} answers listed a table that has no row{until}")
