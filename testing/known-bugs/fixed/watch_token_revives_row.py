"""A session that has a watch brings back no row that was deleted while its write waited (P4).

A watch's heartbeat carries a session token, which the libraries put into their session. Here the
gatherer cannot read the bucket for some seconds, so the token's segment is still in no tide at the
next heartbeat. The session's write arrives at a second replica, and the row is then deleted there.

The delete must come in the same tide as that segment, or before it, so up to four databases are
tried. CONTROL=1 leaves the watch out.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from rig import Rig, op, premise, until, verdict

from tidemark import Client, RowId


def keep_a_screen(db):
    with suppress(Exception), db.watch("t", "screen") as changes:
        for _ in changes:
            pass


def row_after_the_delete(rig):
    """A list with the row, or an empty one if the write did not wait for the delete."""
    rig.init()
    compactor = rig.compactor("c")
    a, b = rig.replica("a", "sydney"), rig.replica("b", "sydney")
    a.ready(), b.ready()
    premise(until(compactor.gathers, 20), "the compactor gathers")
    db = Client(a.url)
    db.write([RowId("t", "shipment").set("status", "booked")])
    if not os.environ.get("CONTROL"):
        threading.Thread(target=keep_a_screen, args=[db], daemon=True).start()
    time.sleep(2)

    with ThreadPoolExecutor(16) as pool:
        rig.fault("c", cut="drop", only="reads")
        for _ in range(5):
            pool.submit(a.write, op("incr", "other", "n", by=1))
            time.sleep(0.05)
        db.write([RowId("t", "screen").incr("n")])
        # The watch's next heartbeat comes 5 s after that write's event.
        time.sleep(5.05)
        body = {"ops": [op("incr", "shipment", "scans", by=1)]}
        headers = {"Tidemark-Session": db.session_token}
        write = pool.submit(b.api, "POST", "/v1/write?timeout_ms=25000", body, 30, headers)
        time.sleep(0.1)
        is_deleted = b.write(op("delete", "shipment"))[0] == 200
        has_waited = not write.done()
        rig.fault("c")
    if not (is_deleted and has_waited):
        return []
    read = until(lambda: (it := a.get("shipment", "pull=strong"))[0] == 200 and it[1], 30)
    return [premise(read, "a strong read works")["row"]]


rows = []
for _ in range(4):
    rig = Rig(limit=90)
    rows += row_after_the_delete(rig)
    rig.stop()
    if any(rows):
        break
premise(rows, "a write waits until the delete is saved")
verdict(any(rows), f"after {len(rows)} tries, the deleted row is {rows[-1]}")
