"""A replica whose audit log hangs refuses writes, and then does not look ready or raises an alert.

The log is a named pipe whose collector has stopped reading, which stands for a disk that does not
answer. CONTROL=1 makes the disk fail instead.
"""

import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from _access import Collector, ask
from rig import Rig, call, op, premise, verdict

rig = Rig("none", limit=120)
rig.init()
tokens, audit = rig.folder / "tokens", rig.folder / "audit"
tokens.write_text("write acme name=acme\n")
collector = Collector(audit)
rig.compactor("c")
replica = rig.replica("r", "us-east", f"--token-file={tokens}", f"--audit-log={audit}").ready(60)


def write(number):
    body = {"ops": [op("incr", f"S{number}", "scans", by=1)]}
    return ask(replica, "acme", "/v1/write", body)[1].get("code", "saved")


premise(write(0) == "saved", "a write is saved")
collector.exit() if os.environ.get("CONTROL") else collector.running.clear()
with ThreadPoolExecutor(100) as pool:
    answers = Counter(pool.map(write, range(800)))
premise(answers["not_ready"], "writes are refused")
failures = replica.metric("tidemark_audit_failures_total")
ready = call(replica.port, "GET", "/readyz")[0]
verdict(
    not failures and ready == 200,
    f"{answers['not_ready']} writes were refused; tidemark_audit_failures_total is {failures:.0f}, "
    f"and /readyz says {ready}",
)
