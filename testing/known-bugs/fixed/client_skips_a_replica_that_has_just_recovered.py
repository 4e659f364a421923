"""A client must give no stale answer once a replica that was silent is fresh again (C3).

CONTROL=1 waits for five seconds before the last read.
"""

import signal
import time

from _faults import CONTROL, start_gatherer
from rig import Rig, premise, until, verdict

from tidemark import Client, RowId

ROW, PATH = RowId("t", "k"), "/v1/tables/t/rows/k"
rig = Rig("none", limit=120)
rig.init()
start_gatherer(rig)
near, far = rig.replica("near").ready(), rig.replica("far").ready()
rig.fault("near", cut="drop")
premise(until(lambda: near.api("GET", PATH)[1].get("stale"), 30), "the near replica is stale")
premise(until(lambda: near.api("GET", "/readyz")[0] == 503, 30), "and has noticed")
db = Client([near.url, far.url])
far.process.send_signal(signal.SIGSTOP)
premise(db.get(ROW).stale, "only the near replica answers")
# After a pause of seconds, a replica is fresh before it is ready for writes.
time.sleep(2.5)
far.process.send_signal(signal.SIGCONT)
premise(until(lambda: far.api("GET", PATH)[1].get("stale") is False, 10), "the far one is fresh")
time.sleep(5 if CONTROL else 0)
stale = db.get(ROW).stale
verdict(stale, f"the answer has stale={stale}")
