"""A late write with a dated key must not bring back a row that a checked delete takes out.

promises.md, "A write that was delayed": it is refused if one of its rows was deleted 2 s or more
after the key's time, and "that holds for every kind of delete". Here the key is at least 5 s older
than the delete. The write reaches Sydney while the delete is in progress. Both get 200, and the row
is back with nothing but the write's counter. [B8, D26]

Cause: rule W10d (`check_for_later_deletes` in write/keyed/delayed.rs) lets a late write that knows
of an intent wait for one drain, and not until the intent is decided, as a write with `if_exists`
does. The delete may be stamped after that drain, and still be gathered before the write.

A third replica's uploads are `DELAY_MS` late, so that the delete outlasts the drain more often.
With DELAY_MS=0 about one row in 90 comes back.
CONTROL=1 sends each write only once its delete has been answered."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from _faults import CONTROL, start_gatherer
from rig import Rig, call, op, premise, verdict

ROWS = 40
WRITE = "/v1/write?timeout_ms=20000"

rig = Rig(limit=150)
rig.init()
start_gatherer(rig)
near, far, third = rig.replica("near"), rig.replica("far", "sydney"), rig.replica("third", "london")
for replica in near, far, third:
    premise(replica.ready(60).write(op("incr", "other", "n", by=1))[0] == 200, "a write is saved")
booked = [op("set", f"order-{n}", "state", value="open") for n in range(ROWS)]
premise(near.write(*booked)[0] == 200, "the rows are saved")
born = int(time.time())
fault = {"delay_ms": int(os.environ.get("DELAY_MS", 700)), "only": "writes"}
call(rig.store_port, "PUT", "/_store/faults/third", json.dumps(fault))
time.sleep(5)


def race(number):
    row, lag = f"order-{number}", 0.4 + 1.2 * number / ROWS
    time.sleep(0.4 * number)
    tide = near.get(row, "pull=strong")[1]["version"]["tide"]
    body = {"if": [{"table": "t", "key": row, "unchanged_since": tide}], "ops": [op("delete", row)]}
    delete = pool.submit(near.api, "POST", WRITE, body, 25)
    if CONTROL:
        delete.result()
    else:
        time.sleep(lag)
    key = {"Idempotency-Key": f"tidemark:{born}.{row}"}
    status, _ = far.api("POST", WRITE, {"ops": [op("incr", row, "scans", by=1)]}, 25, key)
    is_deleted = delete.result()[0] == 200
    shown = near.get(row, "pull=strong")[1]["row"]
    if is_deleted and shown:
        print(f"a write {lag:.2f} s into the delete gets {status}, and the row is {shown}")
    return is_deleted, is_deleted and bool(shown)


with ThreadPoolExecutor(2 * ROWS) as pool:
    deleted, back = map(sum, zip(*pool.map(race, range(ROWS)), strict=True))
premise(deleted, "some delete is saved")
verdict(back, f"{back} of {deleted} deleted rows are back")
