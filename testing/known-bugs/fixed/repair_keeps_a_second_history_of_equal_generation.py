"""`repair` returns to the first history, although a second one has reached its generation (O16).

That is where the second history's compactor stops. CONTROL=1 runs no second compactor."""

import time

from _faults import CONTROL, restart_fleet, strong_rows
from _places import save
from losing import (
    BUSY,
    create,
    holds_manifest,
    is_generation_mark,
    is_in_tides,
    kill_all,
    lose,
    repair,
    slot,
    tides,
)
from proxy import Proxy
from rig import Rig, premise, until, verdict

rig = Rig("none", limit=240)
rig.init("--keep=2s", "--snapshot-every=1s")
compactor, first = rig.compactor("c"), rig.replica("a").ready(60)
time.sleep(3)
premise(until(lambda: rig.status()["snapshot"]["tide"] > 1, 30), "a snapshot has a tide")
compactor.freeze()
time.sleep(0.5)
last = rig.status()["snapshot"]["tide"]
old = {
    key: rig.s3("GET", key)[1]
    for key in rig.listing()
    if holds_manifest(key) or (is_in_tides(key) and slot(key) == last)
}
compactor.thaw()
time.sleep(1)
old_tides = tides(rig).keys()
saved = save(first, "row", 80, gap=0.1)
premise(until(lambda: not old_tides & tides(rig).keys(), 60, 1), "the old tides are swept")
kill_all(rig)
for key, body in old.items():
    rig.s3("PUT", key, body)
lose(rig, *(key for key in rig.listing() if is_generation_mark(key)))

via = Proxy(rig, lambda request, forward: BUSY if request.is_list else forward())
second = rig.replica("b", env=via.env)
premise(until(lambda: create(second, "new") == "saved", 40), "a second history begins")
if not CONTROL:
    process = rig.compactor("c2", env=via.env).process
    premise(until(lambda: create(second, "new") and process.poll(), 90), "its compactor stops")
kill_all(rig)
premise(any(repair(rig).returncode == 0 for _ in range(2)), "the repair succeeds")
lacking = saved - premise(strong_rows(restart_fleet(rig)[1]), "a strong read after the repair")
verdict(lacking, f"a read lacks {len(lacking)} of the first history's {len(saved)} saved writes")
