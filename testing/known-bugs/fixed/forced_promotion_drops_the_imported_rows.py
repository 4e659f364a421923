"""A forced promotion drops every imported row, keeps later writes, and calls that complete.

docs/places.md, Promoting a mirror: the command "says up to when the mirrors are complete", and
makes a database of that.

Cause: `import` changes the rows of tide 1 and keeps its number and term (`Claim::publish` in
crates/admin/src/import/claim.rs). A mirror that was added before keeps the empty snapshot of that
tide until a compactor has copied all the imported files, and gets the later tides meanwhile.
`newest_whole_snapshot` (crates/admin/src/places/promote/forced.rs) takes the empty one as their
base.

VARIANT=slow runs a compactor, whose copies of files to the mirror take long, as large ones do.
CONTROL=1 imports before the mirror is added.
"""

import json
import os
import time

from _places import HOME, LONDON, Places, save
from rig import call, premise, verdict

rig = Places(limit=120)
rig.init()
rows = [{"table": "t", "key": f"imported-{it}", "counters": {"n": 5}} for it in range(100)]
lines = "".join(json.dumps(row) + "\n" for row in rows)
steps = [
    lambda: rig.must("places", "set", HOME, LONDON),
    lambda: rig.must("import", f"--bucket={HOME}", "-", stdin=lines),
]
for step in reversed(steps) if os.environ.get("CONTROL") else steps:
    step()

if os.environ.get("VARIANT") == "slow":
    slow = json.dumps({"delay_ms": 20_000, "only": "writes", "folder": "snapshots"})
    status, _ = call(rig.stores["london"].port, "PUT", "/_store/faults/c", slow)
    premise(status in (200, 204), "the store takes the fault")
    rig.compactor("c").ready()
later = save(rig.replica("a").ready(), "later", 40)
time.sleep(1)
for node in rig.nodes:
    if node is not rig.stores["london"]:
        node.kill()

if rig.say("places", "promote", LONDON, "--accept-loss").returncode:
    verdict(False, "the promotion is refused")
exported = rig.execute("export", f"--bucket={LONDON}", check=True).stdout
keys = {json.loads(line)["key"] for line in exported.splitlines()}
kept, imported = len(keys & later), len(keys - later)
verdict(kept and imported < len(rows), f"{imported} of 100 imported rows, {kept} of 40 later ones")
