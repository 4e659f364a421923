"""D32, S18: a write whose `timeout_ms` runs out during the audit log's sync gets 503 `not_ready`,
"this replica cannot write its audit log", on a healthy disk. It should get 504 `timeout`. The
clients take `not_ready` for the replica's fault, and move all their sessions (C3: "one bad request
does not move them").

Cause: `AuditedWrite::log_attempt` in crates/access/src/audit.rs turns the request's own deadline
into `refusal()`.

CONTROL=1 gives the writes 5 s.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

from _programs import CONTROL, database
from rig import op, premise, verdict

rig = database()
node = rig.replica("a", "us-east", f"--audit-log={rig.folder / 'audit'}").ready(60)
path = f"/v1/write?timeout_ms={5000 if CONTROL else 1}"
with ThreadPoolExecutor(8) as pool:
    answers = list(
        pool.map(
            lambda n: node.api("POST", path, {"ops": [op("incr", f"k{n}", "n", by=1)]})[1],
            range(600),
        )
    )
premise(node.metric("tidemark_audit_failures_total") == 0, "the audit log never fails")
blamed = sum("audit" in it.get("detail", "") for it in answers)
verdict(
    blamed,
    f"{blamed} of 600 writes blamed the audit log: "
    f"{dict(collections.Counter(it.get('code') for it in answers))}",
)
