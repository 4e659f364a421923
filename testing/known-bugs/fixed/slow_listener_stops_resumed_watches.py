"""A listener catches up on 300,000 changes while another reads only 2,000 events a second.

Promises W5 and H3. CONTROL=1 leaves the slow listener out.
"""

import http.client
import os
import threading
import time
import uuid

from rig import Rig, op, premise, until, verdict

ROWS, SECONDS = 300_000, 40
rig = Rig("none", limit=200)
rig.init("--history=1h")
rig.compactor("c")
replica = rig.replica("a").ready()


def lines(bookmark=None):
    connection = http.client.HTTPConnection("127.0.0.1", replica.port, timeout=20)
    headers = {"Last-Event-ID": bookmark} if bookmark else {}
    connection.request("GET", "/v1/tables/t/watch?rows=false&vector=short", headers=headers)
    try:
        yield from connection.getresponse()
    except (OSError, http.client.HTTPException):
        pass
    finally:
        connection.close()


start = next(it for it in lines() if it.startswith(b"id:"))[3:].strip()
for _ in range(ROWS // 1000):
    ops = [op("incr", str(uuid.uuid4()), "scans", by=1) for _ in range(1000)]
    premise(until(lambda ops=ops: replica.write(*ops)[0] == 200, 20), "a write is saved")
last = replica.get("none", "pull=strong")[1]["version"]["tide"]
premise(until(lambda: rig.status()["snapshot"]["tide"] >= last, 40, 1), "the tides are folded")
replica = rig.replica("b").ready()

has_begun = threading.Event()


def read_slowly():
    events = (line for line in lines(start) if line.startswith(b"event: change"))
    for number, _ in enumerate(events):
        has_begun.set()
        if number % 100 == 0:
            time.sleep(0.05)
    print("the slow listener's stream has ended")


if not os.environ.get("CONTROL"):
    threading.Thread(target=read_slowly, daemon=True).start()
    premise(has_begun.wait(20), "the slow listener gets changes")

began, bookmark, changes, streams = time.time(), start, 0, 0


def is_over():
    return changes >= ROWS or time.time() > began + SECONDS


while not is_over():
    streams += 1
    for line in lines(bookmark):
        changes += line.startswith(b"event: change")
        bookmark = line[3:].strip() if line.startswith(b"id:") else bookmark
        if is_over():
            break
took = f"{time.time() - began:.0f} s and {streams} streams"
verdict(changes < ROWS, f"the fast listener got {changes} of {ROWS} changes, in {took}")
