"""A write is not called saved on the word of a place that has been emptied since (Q8, Q1, B2, D6).

London takes a segment and is emptied. The segment's PUT to US-East is so slow that London's refill
finds it nowhere. US-East is then down.

CONTROL=1 leaves out the emptying.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from _emptying import judge_outage
from _quorum import Quorum, say
from rig import op, premise, until

CONTROL, DELAY = bool(os.environ.get("CONTROL")), float(os.environ.get("DELAY", 3.7))
q = Quorum("--retire-after=20s", latency="none")
compactor = q.start("compactor", "c", "us-east")
premise(until(compactor.gathers, 60), "the compactor gathers")
writer, reader = q.start("replica", "w", "london"), q.start("replica", "r", "sydney")
writer.ready(60)
reader.ready(60)
time.sleep(6)
premise(until(lambda: writer.write(op("incr", "before", "n", by=1))[0] == 200, 20), "a write")
time.sleep(0.9)

q.fault_at("us-east", "w", delay_ms=int(DELAY * 1000), only="writes")
q.fault_at("sydney", "w", cut="drop", only="writes")
body, sent = {"ops": [op("incr", "k", "n", by=1)]}, time.time()
write = ThreadPoolExecutor().submit(writer.api, "POST", "/v1/write?timeout_ms=20000", body, 25)
time.sleep(0.2)
if not CONTROL:
    q.store_call("london", "DELETE", "objects")
time.sleep(max(0, sent + DELAY - 0.3 - time.time()))
compactor.kill()
status, answer = write.result()
writer.kill()
q.stores["us-east"].kill()
premise(status == 200, f"the write is saved: {answer}")
say("saved", answer["saved"], "London has", list(q.objects("london", "logs"))[-2:])
judge_outage(q, reader, compactor)
