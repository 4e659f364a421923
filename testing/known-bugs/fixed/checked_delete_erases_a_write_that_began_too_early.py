"""A checked delete erases no saved write with `not_deleted_since` (X21), even if that write's head
arrived while its replica took no writes. Such a write had waited for no intent. CONTROL=1 sends
the heads once the replica is ready again."""

import http.client
import json
import os
import threading
import time

from rig import Rig, call, op, premise, until, verdict

ROWS, STEP = 24, 0.1
rig = Rig(limit=170)
rig.init()
rig.compactor("c")
near, far = rig.replica("near", "us-east"), rig.replica("far", "sydney")
near.ready(60), far.ready(60)


def interrupt():
    rig.fault("far", cut="reset")
    premise(
        until(lambda: call(far.port, "GET", "/readyz")[0] == 503, 15, 0.05),
        "the replica takes no writes",
    )


def recover():
    rig.fault("far")
    far.ready(30)


def one_round(number):
    rows = [f"{number}.{n}" for n in range(ROWS)]
    premise(
        near.write(*[op("set", row, "status", value="booked") for row in rows])[0] == 200,
        "the rows are saved",
    )
    interrupt()
    if os.environ.get("CONTROL"):
        recover()
    connections = {
        row: http.client.HTTPConnection("127.0.0.1", far.port, timeout=40) for row in rows
    }
    for row, connection in connections.items():
        connection.putrequest("POST", "/v1/write?timeout_ms=28000")
        connection.putheader("Idempotency-Key", f"scan-{row}")
        connection.putheader("Content-Length", "300")
        connection.endheaders(b" ")
    recover()
    status, read = far.get(rows[0], "pull=strong")
    premise(status == 200, "a strong read answers")
    tide, writes, deletes = read["version"]["tide"], {}, {}

    def write(row, delay):
        time.sleep(delay)
        body = {
            "if": [{"table": "t", "key": row, "not_deleted_since": tide}],
            "ops": [op("incr", row, "scans", by=1)],
        }
        try:
            connections[row].send(json.dumps(body).ljust(299).encode())
            writes[row] = json.loads(connections[row].getresponse().read()).get("code", "saved")
        except (OSError, http.client.HTTPException):
            writes[row] = "no answer"

    def delete(row):
        body = {
            "if": [{"table": "t", "key": row, "unchanged_since": tide}],
            "ops": [op("delete", row)],
        }
        deletes[row] = near.api("POST", "/v1/write?timeout_ms=25000", body, 30)[1].get(
            "code", "saved"
        )

    threads = [threading.Thread(target=delete, args=[row]) for row in rows]
    threads += [threading.Thread(target=write, args=[row, n * STEP]) for n, row in enumerate(rows)]
    [it.start() for it in threads]
    [it.join() for it in threads]
    premise("saved" in deletes.values(), "some deletes are saved")
    premise(until(lambda: near.get(rows[0], "pull=strong")[0] == 200, 20), "a strong read answers")
    print([(writes[row], deletes[row]) for row in rows])
    return [row for row in rows if writes[row] == "saved" and near.count(row, "scans") == 0]


erased = next(filter(None, map(one_round, range(3))), [])
verdict(
    erased,
    f"{len(erased)} of {ROWS} writes were saved, and then erased: {erased}",
)
