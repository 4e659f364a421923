"""While LIST fails, one dead replica makes every strong read fail (L4).

Only a listing ends a dead log (gatherer/src/end_listing.rs). CONTROL=1 lets LIST work."""

from _faults import CONTROL, settle, start_gatherer, strong_rows
from losing import BUSY
from proxy import Proxy
from rig import Rig, verdict

rig = Rig("none", limit=240)
rig.init("--retire-after=5s")
via = Proxy(rig)
start_gatherer(rig, env=via.env)
a, b = (rig.replica(name, env=via.env).ready(60) for name in "ab")
settle(b)
if not CONTROL:
    via.rule = lambda request, forward: BUSY if request.is_list else forward()
a.kill()
fails = strong_rows(b) is None
verdict(fails, f"strong reads fail for 25 s: {fails}")
