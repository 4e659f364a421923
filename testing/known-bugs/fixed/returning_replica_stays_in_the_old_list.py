"""A replica that missed a replacement catches up, although its own bucket is then rolled back.

Sydney is emptied and replaced while its replica is paused. Someone then restores the bucket from a
backup. The others' old marks are swept by then, so their 404s fail (rule Q29a). The replica
must still learn of the new list. CONTROL=1 restores nothing."""

import time

from _faults import CONTROL, save
from _quorum import Quorum
from rig import premise, until, verdict

q = Quorum("--retire-after=20s")
premise(until(q.start("compactor", "c", "us-east").gathers, 60), "the compactor gathers")
away = q.start("replica", "away", "sydney").ready(60)
save(away, "before")
q.store_call("sydney", "POST", "backup")
away.freeze()

old_marks = {key for key in q.objects("london", "copies") if "continuity" in key}
q.store_call("sydney", "DELETE", "objects")
is_replaced = until(lambda: old_marks.isdisjoint(q.objects("london", "copies")), 90, 1)
premise(is_replaced, "the old marks are swept")
time.sleep(3)
if not CONTROL:
    q.store_call("sydney", "POST", "rollback")
away.thaw()

is_back = until(lambda: away.count("before", query="pull=strong") == 1, 40)
verdict(not is_back, f"the replica answers strong reads again: {bool(is_back)}")
