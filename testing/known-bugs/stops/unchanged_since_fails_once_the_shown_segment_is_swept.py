"""`unchanged_since` is false for an untouched row, if its read showed a write before a tide had
it, and that write's segment has been swept since. CONTROL=1 waits for only a second."""

import os
import time

from rig import Rig, op, premise, verdict

rig = Rig(limit=150)
rig.init()
rig.compactor("c")
replica = rig.replica("r", "london").ready(60)

reads = {}
for row in "abcde":
    status, saved = replica.write(op("set", row, "status", value="draft"))
    premise(status == 200, "the row is saved")
    read = replica.get(row, headers={"Tidemark-Session": saved["session"]})[1]
    premise(read["row"], "the read shows the row")
    reads[row] = read["version"]
time.sleep(1 if os.environ.get("CONTROL") else 30)

refused = []
for row, version in reads.items():
    test = {"table": "t", "key": row, "unchanged_since": version}
    body = {"if": [test], "ops": [op("set", row, "status", value="final")]}
    status, answer = replica.api("POST", "/v1/write?timeout_ms=20000", body, 25)
    premise(status in (200, 409), f"a final answer, and not {answer}")
    if status == 409:
        refused.append(row)
verdict(refused, f"`unchanged_since` was false for {len(refused)} of {len(reads)} untouched rows")
