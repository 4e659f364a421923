"""After `repair` has ended its log, a paused replica saves no write in that log (B2, O4).

One of its segments is damaged, and all later ones are lost. So `repair` seals slots that the
replica has long passed. CONTROL=1 loses only the damaged segment's carrier."""

from _faults import CONTROL, save, segments, settle, start_gatherer, strong_rows
from losing import BUSY, create, is_in_log, lose, repair
from proxy import Proxy
from rig import Rig, premise, until, verdict

rig = Rig("none", limit=300)
rig.init("--retire-after=10m")
via = Proxy(rig)
start_gatherer(rig, env=via.env)
a = rig.replica("a", env=via.env).ready(60)
settle(a)
via.rule = lambda r, forward: BUSY if r.method != "PUT" and is_in_log(r.key) else forward()
gathered = segments(rig)
for n in range(1 if CONTROL else 4):
    save(a, f"row{n}")
a.freeze()
first, *later = sorted(segments(rig) - gathered)
premise(rig.s3("PUT", first, b"damaged" * 20)[0] == 200, "a segment is damaged")
lose(rig, *later)
repair(rig)

a.thaw()
is_saved = until(lambda: create(a, "new") == "saved", 10)
a.kill()
via.rule = lambda _, forward: forward()
shown = strong_rows(rig.replica("b"))
is_lost = bool(is_saved) and shown is not None and "new" not in shown
verdict(is_lost, f"a write after the repair is saved: {is_saved}; a strong read finds {shown}")
