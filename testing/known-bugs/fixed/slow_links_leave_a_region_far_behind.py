"""Writes show in Sydney within 10 s, although its links to the other regions take 1.15 s
longer (B9, B10).

DELAY_MS sets the delay. CONTROL=1 makes it 0.4 s."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from _quorum import REGIONS, Quorum
from rig import op, premise, until, verdict

rig = Quorum(limit=150)
rig.start("compactor", "c", REGIONS[0])
near, far = (rig.start("replica", f"r-{it}", it) for it in ("us-east", "sydney"))
for replica in near, far:
    replica.ready(60)
delay = 400 if os.environ.get("CONTROL") else int(os.environ.get("DELAY_MS", 1150))
rig.isolate("sydney", delay_ms=delay)


def time_to_show(key):
    premise(near.write(op("set", key, "v", value=1))[0] == 200, "US-East saves a write")
    saved = time.time()
    until(lambda: far.get(key, "pull=none")[1].get("row"), 20)
    return time.time() - saved


pool, calls = ThreadPoolExecutor(60), []
for step in range(100):
    calls.append(pool.submit(time_to_show, f"k{step}"))
    time.sleep(0.3)
times = sorted(it.result() for it in calls)
verdict(times[-1] > 10, f"writes show in Sydney after {times[50]:.1f} s, at most {times[-1]:.1f} s")
