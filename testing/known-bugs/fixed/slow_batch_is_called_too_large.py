"""A batch of 61 MiB, which is within the limits, never gets the final error `too_large` (D17).

CONTROL=1 uses longer members and fewer of them, for an answer of the same size."""

import json
import os
import time

from rig import Rig, call, premise, verdict

ROWS = 1000
MEMBERS, LENGTH = (1000, 61) if os.environ.get("CONTROL") else (8000, 5)

rig = Rig("none", limit=300)
rig.init()
sets = {"s": [f"{it:0{LENGTH}}" for it in range(MEMBERS)]}
keys = [{"table": "t", "key": f"row{number:04}"} for number in range(ROWS)]
lines = "".join(json.dumps({**key, "sets": sets}, separators=(",", ":")) + "\n" for key in keys)
(rig.folder / "rows").write_text(lines)
rig.cli("import", rig.folder / "rows", check=True)
rig.compactor("c")
replica = rig.replica("a").ready(60)
body = json.dumps({"rows": keys})


def read(seconds):
    path = f"/v1/read?timeout_ms={int(seconds * 1000)}"
    return call(replica.port, "POST", path, body, timeout=70)[0]


began = time.time()
premise(read(60) == 200, "with enough time, the batch is read")
took = time.time() - began
statuses = [read(took * tenths / 10) for tenths in range(2, 9)]
verdict(413 in statuses, f"the batch takes {took:.1f} s; with less time it gets {statuses}")
