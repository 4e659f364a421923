"""While some of the compactors' reads are answered late, the bucket grows without bound.

Promise (the brief; promises.md, P6): a compactor keeps the bucket from growing without bound. No
request fails here, and LIST and DELETE are as quick as ever.

Cause: `limits(Priority::Background)` is now `is_short`, which includes this process's own late
answers. `wait_for_turn` (compactor/src/sweep/mod.rs) then deletes only a little faster than a fleet
whose gaps are stretched would write. But late answers of the gatherer alone stretch no gap.

CONTROL=1 leaves the fault out.
"""

import os
import threading
import time

from rig import REGIONS, Rig, op, premise, verdict

SHARE, LATE_MS = float(os.environ.get("SHARE", "0.4")), int(os.environ.get("LATE_MS", "900"))

rig = Rig("standard", 200)
rig.init("--snapshot-every=2s", "--keep=6s")
compactors = [rig.compactor(f"compactor-{number}") for number in range(2)]
time.sleep(1)
replicas = [rig.replica(region, region) for region in REGIONS]
saved = []


def write(replica, key):
    while True:
        if replica.write(op("incr", key, "n", by=1))[0] == 200:
            saved.append(key)


for replica in replicas:
    replica.ready(60)
    for number in range(10):
        row = f"{replica.name}-{number}"
        threading.Thread(target=write, args=(replica, row), daemon=True).start()
time.sleep(3)
if not os.environ.get("CONTROL"):
    for compactor in compactors:
        rig.fault(compactor.name, land_late=SHARE, late_ms=LATE_MS, only="reads")
counts = []
for _ in range(8):
    time.sleep(7)
    counts.append(len(rig.listing()))
premise(len(saved) > 3000, "writes are saved")
verdict(min(counts[-2:]) > 1.5 * max(counts[1:3]), f"objects, every 7 s, for 30 rows: {counts}")
