"""London's bucket answers 0.8 s late, and strong reads in the other regions time out, although the
gatherer and the other two buckets are healthy. With that bucket down they take under 2 s. Breaks
Q1: a quorum is to survive one slow bucket.

Each search for a log's end waits for that place, and a read could need two in a row.

CONTROL=1 makes that bucket fail every request instead."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from _quorum import REGIONS, Quorum
from rig import op, verdict

rig = Quorum(limit=120)
for region in REGIONS[:2]:
    rig.start("compactor", f"c-{region}", region)
replicas = [rig.start("replica", f"r-{it}", it, "--hold=hot") for it in REGIONS]
for replica in replicas:
    replica.ready(60)
time.sleep(5)
slow = {"delay_ms": int(os.environ.get("DELAY_MS", 800))}
rig.fault_at("london", **({"unavailable": 1} if os.environ.get("CONTROL") else slow))


def write_and_read(replica, key):
    replica.write(op("set", key, "v", value=1))
    began = time.time()
    return replica.name, replica.get(key, "pull=strong")[0], time.time() - began


pool, calls = ThreadPoolExecutor(60), []
for step in range(30):
    calls += [pool.submit(write_and_read, it, f"{it.name}-{step}") for it in replicas]
    time.sleep(0.5)
reads = [it.result() for it in calls if it.result()[0] != "r-london"]
failed = sum(status != 200 for _, status, _ in reads)
slowest = max(took for _, _, took in reads)
verdict(
    failed > 0,
    f"strong reads outside London that failed: {failed} of {len(reads)}; slowest {slowest:.1f} s",
)
