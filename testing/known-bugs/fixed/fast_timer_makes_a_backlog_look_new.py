"""A replica that returns while nobody gathers calls old rows fresh, if the gatherer's timer ran
twice as fast (D7).

It dates its backlog by that timer (replica/src/state/gathering.rs). CONTROL=1 has a right timer."""

import time

from _faults import CONTROL, save, settle, start_gatherer
from launcher import clock_variables
from rig import Rig, premise, verdict

rig = Rig("none", limit=240)
rig.init()
fast = clock_variables(FAKETIME="+0 x2", FAKETIME_DONT_FAKE_MONOTONIC="0")
gatherer = start_gatherer(rig, env=None if CONTROL else fast)
a, b = rig.replica("a").ready(60), rig.replica("b").ready(60)
settle(a)
b.freeze()
time.sleep(15)
gatherer.kill()
save(a, "new")
saved_at = time.time()
a.kill()
time.sleep(10)
b.thaw()
longest, row = 0, None
while not row and (elapsed := time.time() - saved_at) < 60:
    status, answer = b.get("new")
    row = answer.get("row")
    if status == 200 and not row and not answer["stale"]:
        longest = elapsed
    time.sleep(0.05)
premise(row, "the replica takes over, and shows the write")
verdict(longest, f"answers that were not stale lacked a write until {longest:.1f} s after its save")
