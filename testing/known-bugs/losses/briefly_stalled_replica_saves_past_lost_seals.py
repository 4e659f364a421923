"""A replica stalls for a moment while another waits for it as the home of a key, so its log is
sealed and retired. The store loses both seals. The replica then reports writes as saved that no
read shows, although a tide in the bucket says that its log has ended. [B2, L7]

Cause: `unless_retired` (crates/replica/src/write/log_lifecycle.rs) pulls again only after a PUT of
over 3 s, or 6 s without a pull, since "a log is sealed only after it has stood still for seconds".
Rule K4b seals a home after 2 s, and a busy one after about 1 s.

Its link stalls, and its PUTs get through before its reads.
Variant: with PAUSE=1 the replica is busy, and is paused for under 2.7 s. That is set up less often.
Control: CONTROL=1 loses only one of the seals.
"""

import os
import threading
import time

from _three import CONTROL, counting
from losing import alarms, create, in_background, log_seals, lose, rows_at
from proxy import Proxy
from rig import Rig, premise, until, verdict

PAUSE = bool(os.environ.get("PAUSE"))
ATTEMPTS = 6

rig = Rig("none", limit=150)
rig.init()
compactor = rig.compactor("c")
premise(until(compactor.gathers, 60), "the compactor gathers")
other = rig.replica("other").ready(60)


def attempt(name):
    """Returns the replica and the rows that it has saved, if its log was retired soon enough."""
    puts, reads = threading.Event(), threading.Event()

    def rule(request, forward):
        (puts if request.method == "PUT" else reads).wait(30)
        return forward()

    puts.set(), reads.set()
    home = rig.replica(name, env=Proxy(rig, rule).env).ready(60)
    premise(create(home, "before", seconds=20) == "saved", "a write is saved")
    busy = counting(home, "busy", 0) if PAUSE else None
    time.sleep(1)
    status, answer = home.api("GET", "/readyz")
    premise(status == 200, "the replica is ready")
    old_seals = set(log_seals(rig))

    if PAUSE:
        home.freeze()
        busy.is_over = True
    puts.clear(), reads.clear()
    began = time.time()
    key = f"tidemark:{int(began)}.{name}@{answer['home']}"
    keyed = in_background(lambda: create(other, "keyed", key=key, seconds=5))
    time.sleep(1 if PAUSE else 2)
    rows = [f"{name}-{it}" for it in range(5)]
    sent = [in_background(lambda row=row: create(home, row, seconds=8)) for row in rows]
    # The keyed write waits until its home is retired.
    is_retired = keyed() == "saved"
    seals = sorted(set(log_seals(rig)) - old_seals)
    if is_retired:
        lose(rig, *(seals[:1] if CONTROL else seals))
    stall = time.time() - began
    if not is_retired or len(seals) != 2 or stall > (2.7 if PAUSE else 4.3):
        print(f"{name}: {len(seals)} seals after {stall:.1f} s; retired: {is_retired}")
        home.kill()
        return None
    puts.set()
    home.thaw()
    time.sleep(1.5)
    reads.set()
    outcomes = [it() for it in sent]
    print(f"{name}: stalled for {stall:.1f} s, and then {outcomes}")
    return home, [row for row, it in zip(rows, outcomes, strict=True) if it == "saved"]


results = (attempt(f"home{it}") for it in range(ATTEMPTS))
home, saved = premise(next(filter(None, results), None), "a log is retired soon enough")
until(lambda: set(saved) <= set(rows_at(other) or ()), 12, 1)
shown = premise(until(lambda: rows_at(other), 20), "a strong read is answered")
lost = set(saved) - set(shown)
print(f"alarms: {alarms(home, other, compactor)}; verify exits with {rig.cli('verify').returncode}")
verdict(lost, f"{len(lost)} of {len(saved)} saved writes are never shown")
