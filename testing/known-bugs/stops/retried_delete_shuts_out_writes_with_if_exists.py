"""X9, X21, K6: "an unconditional write is never stopped", and one with `if_exists` either stops a
checked delete or waits for it. While one client keeps trying a checked delete that never succeeds,
no write with `if_exists` to one of its rows is ever saved, at any replica, however often it is
sent. Each gets 504 `timeout` after 0 to 2 s, although its `timeout_ms` has not run out.

The client wants to delete a shipment together with its tracker, if neither has changed. The tracker
is written about twice a second. So each delete is refused, and the client reads again and retries,
as docs/conditions.md tells it to. Nobody can then update the *shipment*, which is the very write
that ought to stop the delete.

Cause: rule W11c. The write waits for the intents from before its arrival (`wait_for_deletes`,
crates/replica/src/write/intents.rs). Those end when the deleter's next segment raises the tidemark,
and that segment also has the intents of its next try. `stamp` (write/stamp.rs) then refuses the
write for that later intent (`may_lose_to_checked_delete`), and a new attempt begins the same round.
A waiting write has no way to make the next delete wait for it.

It takes plain use, with no fault. It fails if no write is saved in 30 s of attempts, each with a
`timeout_ms` of 20 s.

Control: CONTROL=1 sends the same writes without `if_exists`. The first is saved.
"""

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
