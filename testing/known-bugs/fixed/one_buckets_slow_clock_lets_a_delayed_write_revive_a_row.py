"""A late write brings no row back while the clock of the gatherer's bucket is 10 s behind (D26).
The tide with the delete seemed older than the key. CONTROL=1 leaves that clock right."""

import os
import time

from _quorum import Quorum
from rig import op, premise, verdict

CONTROL = os.environ.get("CONTROL") == "1"
rig = Quorum(limit=170)
if not CONTROL:
    rig.store.set_clock("-10")
    rig.store.restart().await_ready(30)
rig.start("compactor", "compactor", "us-east")
replica = rig.start("replica", "replica", "london")
replica.ready(60)
time.sleep(5)

revived = 0
for row in "abc":
    status, created = replica.write(op("set", row, "status", value="booked"))
    premise(status == 200, "the row is created")
    clock = replica.api("GET", "/readyz")[1]["clock"]
    premise(abs(clock - time.time()) < 1, "the replica's time is right")
    time.sleep(4)  # The write, made at `clock`, is held up on its way.
    premise(replica.write(op("delete", row))[0] == 200, "the row is deleted")
    status, read = replica.get(row, "pull=strong&timeout_ms=15000", timeout=20)
    premise(status == 200 and not read["row"], "the row is gone")
    headers = {
        "Idempotency-Key": f"tidemark:{int(clock)}.scan-{row}",
        "Tidemark-Session": created["session"],
    }
    status, answer = replica.api(
        "POST", "/v1/write?timeout_ms=15000", {"ops": [op("incr", row, "scans", by=1)]}, 20, headers
    )
    premise(status in (200, 409), f"the delayed write is answered: {status} {answer}")
    final = replica.get(row, "pull=strong&timeout_ms=15000", timeout=20)[1]["row"]
    print(f"{row}: the delayed write got {status}; the row is {final}")
    revived += bool(final)

verdict(revived, f"{revived} of 3 rows came back, though deleted 4 s after the key's time")
