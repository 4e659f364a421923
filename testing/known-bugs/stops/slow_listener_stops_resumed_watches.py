"""One slow listener that catches up keeps every other listener of its replica from catching up.

300,000 rows with UUIDs as keys change while two consumers are away. The first resumes its watch,
and reads 2,000 events a second. The second then resumes, on a connection of its own, and reads as
fast as it can. It gets no change at all: its stream ends after 10 s, and so does each one that it
resumes, until the first has got through its round. That takes 150 s here. No fault is needed, and
all settings but `--history` are the defaults.

Promises W5 and H3. docs/api.md: "A slow listener never holds up the replica." docs/history.md: "A
watch resumes from any `id` within `history` or `keep`, on any replica".

Cause: `CatchUp::fetch` in crates/replica/src/watch/catch_up.rs reserves a whole round's keys in the
pool that all watches share (8 MiB), and holds them until the client has read the last one. A round
that does not fit is thrown away and fetched again, at the same size. `packs_in_round` in
old_keys.rs guesses 5 bytes for a key, so one round of UUIDs takes most of the pool.

CONTROL=1 leaves the slow listener out.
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
