"""A strong read misses no saved write just after a place was emptied (D6, Q8).

The link between US-East and Sydney is cut, and Sydney gathers. A write is saved in US-East and
London, its replica dies, and London is emptied. Sydney has checked London's marks under a second
before.

CONTROL=1 leaves out the emptying.
"""

import os
import threading
import time

from _quorum import Quorum
from rig import op, premise, until, verdict

q = Quorum(latency="none")
compactor = q.start("compactor", "c", "sydney")
premise(until(compactor.gathers, 60), "the compactor gathers")
writer, reader = q.start("replica", "w", "us-east"), q.start("replica", "r", "sydney")
writer.ready(60)
reader.ready(60)
time.sleep(8)
premise(any("continuity" in key for key in q.objects("sydney", "copies")), "there are marks")
q.link("us-east", "sydney", cut="reset")


def read_strongly():
    while True:
        reader.get("other", "pull=strong")
        time.sleep(0.05)


for _ in range(6):
    threading.Thread(target=read_strongly, daemon=True).start()
    time.sleep(0.3)
for _ in range(8):
    writer.write(op("incr", "before", "n", by=1))
    time.sleep(0.5)
compactor.freeze()  # For a moment, in place of the distance to London.
premise(writer.write(op("incr", "k", "n", by=1))[0] == 200, "the write is saved")
writer.process.kill()
if not os.environ.get("CONTROL"):
    q.store_call("london", "DELETE", "objects")
compactor.thaw()
got = reader.count("k", query="pull=strong")
verdict(got == 0, f"saved 1; a strong read gave {got}")
