"""The gatherer is killed. Reads then say `stale: false`, with a small `age_ms`, although they lack
a write that was saved seconds ago. docs/promises.md admits it (D7); the brief has replicas pull
before reads. The script allows 2.5 s.

Cause: `age` in crates/replica/src/state/health.rs is the time since the replica last found no newer
tide, whether or not anybody makes tides. CONTROL=1 kills nobody."""

import os
import time

from rig import Rig, op, premise, verdict

rig = Rig("standard", limit=90)
rig.init()
compactor = rig.compactor("c")
time.sleep(2)
writer, reader = rig.replica("writer", "london"), rig.replica("reader", "sydney")
writer.ready(), reader.ready()
time.sleep(3)
if not os.environ.get("CONTROL"):
    compactor.kill()
premise(writer.write(op("incr", "row", "n", by=1))[0] == 200, "the write is saved")
saved, worst, age = time.time(), 0, None
while (began := time.time()) < saved + 30:
    status, answer = reader.get("row")
    if status == 200 and answer["row"]:
        break
    if status == 200 and not answer["stale"]:
        worst, age = began - saved, answer["age_ms"]
    time.sleep(0.05)
verdict(worst > 2.5, f"a fresh answer (age_ms {age}) lacked a write saved {worst:.1f} s before")
