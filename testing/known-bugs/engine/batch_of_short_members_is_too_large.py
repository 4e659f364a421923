"""A batch read of different rows with millions of short members gets 413 `too_large`, although its
answer would be well below the limit.

Promise: D17 (input within the limits is taken: 1,000 rows and about 128 MiB a read).
Cause: a batch may take 640 MiB of memory (`MAX_BATCH_MEMORY` in replica/src/read/mod.rs). It holds
each row both as it is stored and as a value, where a short member takes many times its JSON.

CONTROL=1 uses longer members and fewer of them, for an answer of the same size.
"""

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
