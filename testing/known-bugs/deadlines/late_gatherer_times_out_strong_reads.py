"""A gatherer whose tides all land nearly 3 s late keeps its place, and strong reads time out everywhere. Breaks B10 and L3.

One compactor's PUTs of tides are held up on the way. The replica reaches the bucket directly, and
could gather. A strong read takes two tides, which is more than its default timeout of 5 s.

Cause: tides are pipelined, so they still come at the usual rate, and no standby sees a silence. A gatherer offers its place only when
its reads are slow (gatherer/src/fitness.rs). Fix to try: also offer it for slow PUTs, but rarely, since an offer empties the pipeline, and
let a standby time a PUT of its own before it accepts. DELAY=0 is the control."""
from rig import *
from proxy import *
DELAY, began = float(os.environ.get("DELAY", 2.7)), None
rig = Rig(14000, limit=600); rig.init()
def hold(request, forward):
    # The delay rises slowly, so that the tides never stop.
    if began and request.method == "PUT" and request.key.startswith("tides/"): time.sleep(min(DELAY, (time.time() - began) / 4))
    return forward()
late = rig.compactor("late", env=Proxy(rig, hold).env)
a = rig.replica("a", "sydney").ready(90)
premise(until(lambda: late.metric("tidemark_gathering"), 90), "the compactor gathers")
began = time.time(); time.sleep(4 * DELAY)
codes = []
for _ in range(4):
    status, answer = a.get("k", "pull=strong", timeout=20)
    codes.append("ok" if status == 200 else answer.get("code"))
verdict(codes[-2:] != ["ok", "ok"], f"strong reads: {codes}; takeovers by the replica: {a.metric('tidemark_takeovers_total'):.0f}")
