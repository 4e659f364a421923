"""C5, B10: a watch gives only a few events a second, and falls ever further behind, while its
client writes through `writers`.

One client is shared, as clients.md allows, and has `writers`, as it advises for a large fleet. Its
tasks make about 80 writes a second to another table. One thread follows a table that changes 40
times a second, and spends 10 ms on each event. Nothing is cancelled, and all is healthy. The watch
gives a fraction of the events, so the screen is soon over 10 s old, with no error and no `Reset`.

Cause: `WatchCursor.read_again` in clients/python/src/tidemark/_watch.py (and `#readAgain` in
TypeScript, `Reader` in Rust). Each event that is older than the session is read again at the
client's own replica, and with `writers` that read waits for a tide, about half a second. It covers
only `2 * events_since_read + 1` rows, and the next finished write outdates them all again. So one
tide's wait buys one or two events. The rule that no event is older than the session (C9) is kept,
at a price that no page names.

CONTROL=1 leaves out `writers`. CONTROL=2 keeps them, and gives the watch a session of its own.
"""

import os
import threading
import time

from _programs import database
from rig import premise, verdict

from tidemark import Client, RowId

control, SECONDS = os.environ.get("CONTROL"), 30
rig = database("standard")
own, writer = (rig.replica(name, "sydney").ready(60) for name in ("own", "writer"))
other = rig.replica("other", "us-east").ready(60)
db, saved, shown = Client(own.url, writers=[] if control == "1" else [writer.url]), {}, {}


def report(truck):
    time.sleep(truck / 60)
    while True:
        db.write([RowId("trucks", str(truck)).incr("reports")])


def change():
    with Client(other.url) as elsewhere:
        while True:
            began, keys = time.time(), [f"{len(saved) + n:05}" for n in range(10)]
            elsewhere.write([RowId("t", key).set("status", "held") for key in keys])
            saved.update(dict.fromkeys(keys, time.time()))
            time.sleep(max(0, began + 0.25 - time.time()))


with (db.session() if control == "2" else db).watch("t") as watch:
    threads = [threading.Thread(target=report, args=(truck,), daemon=True) for truck in range(30)]
    threads.append(threading.Thread(target=change, daemon=True))
    for thread in threads:
        thread.start()
    end = time.time() + SECONDS
    while time.time() < end:
        shown.setdefault(next(watch).key, time.time())
        time.sleep(0.01)
premise(all(thread.is_alive() for thread in threads) and len(saved) > 300, "every write is saved")
delay = max(shown.get(key, end) - at for key, at in dict(saved).items())
verdict(
    delay > 10,
    f"of {len(saved)} changes in {SECONDS} s the watch gave {len(shown)}; the longest delay was "
    f"{delay:.1f} s",
)
