"""The store loses the seal of an old term, which no reader needs. Nobody puts it back from its copy, so `verify` fails until `repair` is run. Breaks O5.

Cause: a seal is put back only by a process that reads its slot. Fix to try: the sweeper compares its listings of the seals and of their copies.
CONTROL=1 loses nothing."""
from losing import *
rig = Rig(19000, limit=150); rig.init("--keep", "2s", "--snapshot-every", "1s")
first = rig.compactor("first"); a = rig.replica("a").ready(); rig.compactor("second"); time.sleep(2)
known = set(tide_seals(rig)); first.kill()
seal = min(premise(until(lambda: set(tide_seals(rig)) - known, 20), "the standby takes over"))
premise(until(lambda: min(map(slot, tides(rig)), default=0) > slot(seal), 60, 1), "the tides after the seal are swept")
if not os.environ.get("CONTROL"): lose(rig, seal)
is_back = until(lambda: seal in tide_seals(rig), 45, 1); complains = verify_complains(rig)
verdict(not is_back and complains, f"the seal is {'in its slot' if is_back else 'still missing after 45 s'}, and `verify` {'fails' if complains else 'passes'}")
