"""A new client's first write fails while its own region's six replicas are silent, although the
next one in its list is healthy, and has just told it so. The previous release's library saved that
write. TypeScript fails too.

Breaks C3 and U4 (docs/clients.md: "A client uses the nearest one that works", "A replica first gets
1.25 s"). With `retry_for=8`, as in examples/consumer, four silent replicas are enough, and with 5,
two.

Cause: `_find_clock` (_fleet.py; `#findClock` in fleet.ts; `find_clock` in fleet.rs) waits 1.25 s
for each silent replica, but records nothing of its health. The attempts then wait for each again,
and `retry_for` ends before the healthy one's turn.

CONTROL=1 gives the write a key, so that no clock is needed. SILENT and RETRY_FOR set those
numbers."""

import os
import time

from rig import Rig, verdict

from tidemark import Client, RowId, TidemarkError

rig = Rig("none", limit=120)
rig.init()
rig.compactor("c").ready()
near = [rig.replica(f"near-{it}") for it in range(int(os.environ.get("SILENT", "6")))]
far = rig.replica("far", "london").ready()
for replica in [it.ready() for it in near]:
    replica.freeze()
db = Client([it.url for it in [*near, far]], retry_for=float(os.environ.get("RETRY_FOR", "15")))
began, key = time.time(), "job-1" if os.environ.get("CONTROL") else None
try:
    outcome = db.write([RowId("t", "k").incr("n")], idempotency_key=key)
except TidemarkError as error:
    outcome = error
verdict(isinstance(outcome, TidemarkError), f"after {time.time() - began:.1f} s: {outcome}")
