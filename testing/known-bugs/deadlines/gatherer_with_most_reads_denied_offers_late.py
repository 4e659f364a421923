"""80% of a gatherer's reads fail, and the only standbys are in Sydney. Writes can then take over 10 s to show. Breaks B10.

Cause: the first offer needs 2.5 s of unbroken trouble (`is_serious` in gatherer/src/fitness.rs), and a far replica needs several offers in a row.
It depends on luck, and shows in about 3 of 1,400 random runs of the kind `partial`, so this usually passes. CONTROL=1 fails no read."""
from rig import *
rig = Rig(14000, limit=150); rig.init(); rig.compactor("c")
a, b = rig.replica("a", "sydney"), rig.replica("b", "sydney"); a.ready(); b.ready()
if not os.environ.get("CONTROL"): rig.fault("c", unavailable=0.8, only="reads")
delays, end = [], time.time() + 30
while time.time() < end:
    row = f"row{len(delays)}"
    if a.write(op("incr", row, "n", by=1))[0] != 200: time.sleep(0.2); continue
    saved = time.time(); until(lambda: b.get(row)[1].get("row"), 40); delays.append(time.time() - saved)
verdict(not delays or max(delays) > 10, f"{len(delays)} writes were saved, and the slowest took {max(delays, default=0):.1f} s to show")
