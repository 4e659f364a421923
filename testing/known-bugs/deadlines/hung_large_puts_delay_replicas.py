"""Two compactors whose large PUTs hang keep the healthy replicas out for more than 10 s. Breaks B9.

The compactors' shared route to the bucket swallows PUTs of over 1 MB, and never answers them. The replicas reach the bucket
directly. After one legal write of 3 MB, neither it nor any later write spreads until both compactors have had their turn.

Cause: a hung upload looks like a slow one. Each compactor sends heartbeats for 2 s a megabyte, and the second for twice as long
(gatherer/src/liveness.rs). Fix to try: send heartbeats only while the upload's bytes are being acknowledged.
LIMIT=100000000 is the control."""
import base64, threading
from rig import *
from proxy import *
LIMIT = int(os.environ.get("LIMIT", 1_000_000))
rig = Rig(14000, limit=400); rig.init()
def hang(request, forward):
    if len(request.body) <= LIMIT: return forward()
    threading.Event().wait(30)
via = Proxy(rig, hang)
compactors = [rig.compactor(name, env=via.env) for name in ("c1", "c2")]
a, b = rig.replica("a").ready(90), rig.replica("b").ready(90)
premise(until(lambda: any(node.metric("tidemark_gathering") for node in compactors), 90), "a compactor gathers")
ops = [op("set", f"photo-{n}", "png", value=base64.b64encode(os.urandom(45000)).decode()) for n in range(60)]
premise(until(lambda: a.write(*ops)[0] == 200, 60), "the write is saved")
stopped = time.time(); shown = until(lambda: b.get("photo-0")[1].get("row"), 12)
verdict(not shown, f"{time.time() - stopped:.0f} s after the last write, the other replica {'shows' if shown else 'lacks'} it")
