"""C5, C3, I3: after its region is cut off from the bucket, a watch never moves to the healthy
replica in its list.

A client with default settings lists four replicas of its own region, and then one of another. It
watches, and writes a row. Its region then loses the bucket. Its reads and writes move to the far
replica within seconds. Its watch fails with `behind_session` after `retry_for`, and again at every
further iteration, for as long as the cut lasts. It shows no change.

Cause: a watch that reconnects goes round the list from the replica after its last one, whatever the
client knows of their health (`first` in `_watch.py` and `_fleet.py`, `orderFrom` in `watch.ts`,
`next_replica` in `crates/client/src/watch.rs`). It gives each the full 5 s, and a cut-off replica
that lacks the session's last write uses all of that. So three use up `retry_for`. The failed search
is forgotten, and the next begins at the same replica. With a `retry_for` of 5 s, one is enough.

Variants: CLIENT=ts. FAULT=pause kills the watch's replica, and pauses the three next. CONTROL=1
lists only three near replicas."""

import atexit
import json
import os
import subprocess
import sys
import threading
import time

from _programs import CONTROL, database
from rig import premise, until, verdict

from tidemark import Client, RowId

PYTHON = """
import sys
from tidemark import Client, ReadFailed, RowId
db = Client(sys.argv[1:])
with db.watch("t") as watch:
    db.write([RowId("t", "before").set("v", 1)])
    while True:
        try:
            print(next(watch).key, flush=True)
        except ReadFailed as error:
            print("failed", error.code, error.replica, flush=True)
            print("read", db.get(RowId("t", "after")).value is not None, flush=True)
"""
TS = """
const { Client, RowId } = await import(process.cwd() + "/clients/typescript/dist/node.js");
const db = new Client(process.argv.slice(1)), watch = await db.watch("t");
await db.write([new RowId("t", "before").set("v", 1)]);
for (;;) try { console.log((await watch.next()).value.key); } catch (error) {
  console.log("failed", error.code, error.replica);
  console.log("read", (await db.get(new RowId("t", "after"))).value !== null);
}
"""

rig = database("standard")
near = [rig.replica(f"near{n}", "sydney") for n in range(3 if CONTROL else 4)]
far = rig.replica("far", "london")
urls = [node.ready(60).url for node in (*near, far)]
time.sleep(2)
program = (
    ["node", "--input-type=module", "-e", TS]
    if os.environ.get("CLIENT") == "ts"
    else [sys.executable, "-c", PYTHON]
)
app = subprocess.Popen([*program, *urls], stdout=subprocess.PIPE, text=True)
atexit.register(app.kill)
premise(app.stdout.readline() == "before\n", "the watch shows the first write")
if os.environ.get("FAULT") == "pause":
    for node in near[1:]:
        node.freeze()
    near[0].kill()
else:
    rig.fault("region:sydney", cut="drop")
lines = []
threading.Thread(
    target=lambda: [lines.append(line.strip()) for line in app.stdout], daemon=True
).start()
time.sleep(2)
Client(far.url).write([RowId("t", "after").set("v", 1)])
began = time.time()
shown = until(lambda: "after" in lines, 70)
premise(app.poll() is None, "the application runs")
verdict(
    not shown,
    f"the watch {'showed' if shown else 'did not show'} the change "
    f"in {time.time() - began:.0f} s: {json.dumps(lines)}",
)
