"""A compactor whose tides all land 4.6 s late asks a healthy replica to stop gathering, again and again. Breaks L3 and B10.

Each time, the tides stop for about 4 s until a replica takes over again, and strong reads can time out. It recurs after 15 s,
and in the end every two minutes, for as long as the compactor's fault lasts.

Cause: before it asks for a handover, and before it ends its time of staying out, a compactor checks only its reads (gatherer/src/standby.rs).
Fix to try: time a PUT under `tides/` too. DELAY=0 is the control, in which the compactor does take the place."""
from rig import *
from proxy import *
DELAY = float(os.environ.get("DELAY", 4.6))
rig = Rig(14000, limit=400); rig.init()
def hold(request, forward):
    if request.method == "PUT" and request.key.startswith("tides/"): time.sleep(DELAY)
    return forward()
a = rig.replica("a").ready(90)
premise(until(lambda: a.metric("tidemark_gathering"), 90), "the replica gathers")
late = rig.compactor("late", env=Proxy(rig, hold).env)
premise(until(lambda: call(late.port, "GET", "/metrics")[0] == 200, 90), "the compactor starts")
if not until(lambda: "asked for a handover" in a.log(), 45): verdict(False, "the replica kept its place")
stopped, before = time.time(), a.metric("tidemark_takeovers_total")
is_back = until(lambda: a.metric("tidemark_takeovers_total") > before, 20 if DELAY else 6)
verdict(bool(DELAY), "the replica was asked to stop, and " + (f"had to take over again after {time.time() - stopped:.1f} s" if is_back else "did not gather again"))
