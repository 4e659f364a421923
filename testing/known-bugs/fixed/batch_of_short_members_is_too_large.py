"""A batch read of rows with millions of short members is answered, if its JSON fits (D17).

CONTROL=1 uses longer members and fewer of them, for an answer of the same size."""

import json
import os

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
status, _ = call(replica.port, "POST", "/v1/read?timeout_ms=60000", body, timeout=70)
premise(status in (200, 413), f"the read is answered, and not with {status}")
verdict(status == 413, f"a batch of {len(lines) / 2**20:.0f} MiB gets {status}")
