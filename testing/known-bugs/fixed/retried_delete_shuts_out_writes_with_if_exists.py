"""A write with `if_exists` is saved while a checked delete of its row is tried again and again
(X21). The segment that ended one intent brought the next. CONTROL=1 leaves `if_exists` out."""

import os
import threading
import time
from collections import Counter

from rig import Rig, op, premise, verdict

CONTROL = os.environ.get("CONTROL") == "1"
ROWS, PATIENCE = ("tracker", "shipment"), 30

rig = Rig(limit=170)
rig.init()
rig.compactor("compactor")
near, far = rig.replica("near", "us-east"), rig.replica("far", "london")
near.ready(60), far.ready(60)
premise(near.write(*(op("set", it, "status", value="open") for it in ROWS))[0] == 200, "the rows")
premise(far.get("shipment", "pull=strong")[1].get("row"), "both replicas have the rows")
stop, deletes = threading.Event(), Counter()


def track():
    while not stop.wait(0.3):
        far.write(op("incr", "tracker", "reports", by=1))


def delete_if_unchanged():
    while not stop.is_set() and not deletes["saved"]:
        status, read = near.get("tracker")
        if status == 200:
            tide = read["version"]["tide"]
            unchanged = [{"table": "t", "key": it, "unchanged_since": tide} for it in ROWS]
            body = {"if": unchanged, "ops": [op("delete", it) for it in ROWS]}
            deletes[near.api("POST", "/v1/write", body)[1].get("code", "saved")] += 1


threads = [threading.Thread(target=it) for it in (track, delete_if_unchanged)]
for it in threads:
    it.start()
time.sleep(4)

began, failures, slowest, status = time.time(), Counter(), 0, None
update = {"ops": [op("set", "shipment", "status", value="held")], "if_exists": not CONTROL}
while status != 200 and time.time() < began + PATIENCE:
    replica, sent = (near, far)[failures.total() % 2], time.time()
    status, answer = replica.api("POST", "/v1/write?timeout_ms=20000", update, 25)
    if status != 200:
        failures[answer["code"]] += 1
        slowest = max(slowest, time.time() - sent)
took = time.time() - began
stop.set()
for it in threads:
    it.join()

premise(not deletes["saved"], "every delete is refused")
verdict(
    status != 200,
    f"the write was {'saved' if status == 200 else 'not saved'} after {took:.0f} s. Its failures: "
    f"{dict(failures)}, each within {slowest:.1f} s. The deletes: {dict(deletes)}",
)
