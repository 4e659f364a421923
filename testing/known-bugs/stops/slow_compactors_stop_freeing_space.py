"""While every request of the compactors takes 0.9 s longer, no space is freed for over a minute.

Promise (the brief; promises.md, P6): a compactor keeps the bucket from growing without bound. No
request fails here.

Cause: not established. It shows once a replica has taken the gathering over. In one run of 130 s,
space was freed only when the other compactor replaced the first.

CONTROL=1 leaves the fault out.
"""

import os
import threading
import time

from rig import REGIONS, Rig, op, premise, verdict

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
        rig.fault(compactor.name, delay_ms=900)
counts = []
for _ in range(8):
    time.sleep(7)
    counts.append(len(rig.listing()))
premise(len(saved) > 3000, "writes are saved")
verdict(min(counts[-2:]) > 1.5 * max(counts[1:3]), f"objects, every 7 s, for 30 rows: {counts}")
