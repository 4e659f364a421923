"""A strong read misses a saved write whose replica is only paused, and still has it (D6).

The store loses the write's segment and its carrier. The drain trusts a listing, which shows no
hole (gatherer/src/drain.rs). CONTROL=1 loses only the segment."""

from _faults import CONTROL, save, segments, settle, start_gatherer, stop_gathering, strong_rows
from losing import lose
from rig import Rig, until, verdict

rig = Rig("none", limit=240)
rig.init()
start_gatherer(rig)
a, b = rig.replica("a").ready(60), rig.replica("b").ready(60)
settle(a)
stop_gathering(rig)
gathered = segments(rig)
save(a, "last")
a.freeze()
new = sorted(segments(rig) - gathered)
lose(rig, *(new[:1] if CONTROL else new))
rig.fault("all")

shown = strong_rows(b)
is_missed = shown is not None and "last" not in shown
a.thaw()
returns = bool(until(lambda: b.count("last") == 1, 15))
verdict(is_missed, f"a strong read misses the write: {is_missed}; it is shown later: {returns}")
