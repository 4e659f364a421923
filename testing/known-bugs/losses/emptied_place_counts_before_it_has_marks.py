"""A saved write is lost if an upgraded quorum's place is emptied before a compactor runs (Q1, B2).

The previous release stored no continuity marks (rule Q27). The script makes such a quorum by
deleting those of `init`. CONTROL=1 has a compactor, which stores new ones."""

import time

from _emptying import judge_outage
from _faults import CONTROL, save
from _quorum import BUCKETS, Quorum
from losing import create
from rig import premise, until

q = Quorum("--retire-after=20s")
for place in BUCKETS:
    for mark in premise([key for key in q.objects(place) if "continuity" in key], "marks"):
        q.object(place, "DELETE", mark)
gatherer = q.start("compactor" if CONTROL else "replica", "g", "us-east")
premise(until(gatherer.gathers, 60), "US-East gathers")
writer, reader = q.start("replica", "w", "us-east"), q.start("replica", "r", "sydney")
writer.ready(60)
reader.ready(60)
time.sleep(8)
q.fault_at("sydney", "w", cut="drop", only="writes")
save(writer, "before")

gatherer.kill()
premise(create(writer, "k", seconds=20) == "saved", "the write is saved")
writer.kill()
q.stores["us-east"].kill()
q.store_call("london", "DELETE", "objects")
judge_outage(q, reader, gatherer, writer)
