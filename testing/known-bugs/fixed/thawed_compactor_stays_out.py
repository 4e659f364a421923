"""A gathering compactor that is paused for some seconds takes the pause for a failure of its own,
and "lets the others go first" for 15 s, and twice as long each time. If its successor dies
meanwhile, nobody gathers for 4 to 5 s although a healthy compactor stands by.

The promise is L3 (operating.md, architecture.md "A takeover"): a standby compactor takes over from
a dead gatherer in one to two seconds.

The cause: `Fitness::replaced` in crates/gatherer/src/detector/fitness.rs excused a PUT that timed
out in a pause only while `last_stored` was from before the pause. An answer that has waited in a
socket can move `last_stored` past it. That depends on what was in flight, so there are several
rounds.

CONTROL=1 kills and restarts the first compactor in place of pausing it.
"""

import os
import threading
import time

from rig import Rig, op, premise, until, verdict

rig = Rig("standard", limit=150)
rig.init()
compactors = [rig.compactor(name).ready() for name in ("one", "two")]
replicas = [rig.replica(region, region).ready() for region in ("us-east", "london", "sydney")]


def load(replica):
    for _ in range(5000):
        replica.write(op("incr", "k", "n", by=1))
        time.sleep(0.01)


def gatherer():
    return next((it for it in compactors if it.gathers()), None)


for replica in replicas:
    threading.Thread(target=load, args=(replica,), daemon=True).start()
waits = []
while len(waits) < int(os.environ.get("ROUNDS", 4)) and max(waits, default=0) < 3:
    time.sleep(2)
    first = premise(until(gatherer, 20), "a compactor gathers")
    (second,) = (it for it in compactors if it is not first)
    first.kill() if os.environ.get("CONTROL") else first.freeze()
    time.sleep(float(os.environ.get("PAUSE", 6)))
    first.start().ready() if os.environ.get("CONTROL") else first.thaw()
    time.sleep(5)
    premise(second.gathers() and not first.gathers(), "the other compactor has taken over")
    second.kill()
    killed = time.time()
    until(lambda first=first: any(it.gathers() for it in [first, *replicas]), 20, 0.05)
    waits.append(round(time.time() - killed, 1))
    second.start().ready()
verdict(max(waits) >= 3, f"with a healthy standby compactor, the takeovers took {waits} s")
