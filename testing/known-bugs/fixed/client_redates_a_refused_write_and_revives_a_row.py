"""A replica is cut off for some seconds, and a row is deleted while the client retries a write to
it. The write must not bring the row back (B8, D26). The client gave each refused attempt a new
date. CONTROL=1 passes one dated key for the whole call."""

import os
import threading
import time

from rig import Rig, call, op, premise, until, verdict

from tidemark import Client, RowId, TidemarkError

rig = Rig(limit=150)
rig.init()
rig.compactor("c")
near, far = rig.replica("near", "us-east"), rig.replica("far", "sydney")
near.ready(60), far.ready(60)
row, db, outcome = RowId("t", "S1"), Client(far.url), []
db.write([row.set("status", "booked")])
premise(near.get("S1", "pull=strong")[1].get("row"), "both regions have the row")
far.get("S1", "pull=strong")

rig.fault("far", cut="reset")
premise(
    until(lambda: call(far.port, "GET", "/readyz")[0] == 503, 15, 0.05),
    "the replica refuses writes",
)
options = (
    {"idempotency_key": f"tidemark:{int(time.time())}.scan"} if os.environ.get("CONTROL") else {}
)


def write():
    try:
        db.write([row.incr("scans")], **options)
        outcome.append("saved")
    except TidemarkError as error:
        outcome.append(error.code)


caller = threading.Thread(target=write)
caller.start()
time.sleep(4)
premise(
    near.write(op("delete", "S1"))[0] == 200 and not outcome, "the delete is saved during the call"
)
time.sleep(2)
rig.fault("far")
caller.join()
premise(outcome[0] in ("saved", "row_deleted"), f"the call gets a final answer, and not {outcome}")

answer = premise(
    until(lambda: (it := near.get("S1", "pull=strong"))[0] == 200 and it[1], 20),
    "a strong read answers",
)
verdict(
    answer["row"],
    f"the write ended as {outcome[0]}, and the row is now {answer['row']}",
)
