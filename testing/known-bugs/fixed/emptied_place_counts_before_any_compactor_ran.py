"""An emptied place does not count, although no compactor has run since `init` (Q8, B2, D6).

CONTROL=1 has a compactor.
"""

import os
import time

from _emptying import judge_outage
from _quorum import Quorum
from rig import op, premise, until

CONTROL = bool(os.environ.get("CONTROL"))
q = Quorum("--retire-after=20s")
gatherer = q.start("compactor" if CONTROL else "replica", "g", "us-east")
premise(until(gatherer.gathers, 60), "US-East gathers")
writer, reader = q.start("replica", "w", "us-east"), q.start("replica", "r", "sydney")
writer.ready(60)
reader.ready(60)
premise(until(lambda: writer.write(op("incr", "before", "n", by=1))[0] == 200, 20), "a write")
time.sleep(8)

gatherer.kill()
status, answer = writer.write(op("incr", "k", "n", by=1))
premise(status == 200, f"the write is saved: {answer}")
writer.kill()
q.stores["us-east"].kill()
q.store_call("london", "DELETE", "objects")
judge_outage(q, reader, gatherer, writer)
