"""SIGHUP revokes a token even while an earlier one is still waiting to open the audit log.

The log is a named pipe whose collector has exited, which stands for a network disk that hangs.
CONTROL=1 leaves the collector running.
"""

import os
import signal
import time

from _access import Collector, ask, replace
from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=120)
rig.init()
tokens, audit = rig.folder / "tokens", rig.folder / "audit"
tokens.write_text("admin root\nread leaked table=t prefix=acme/\n")
collector = Collector(audit)
rig.compactor("c")
replica = rig.replica("r", "us-east", f"--token-file={tokens}", f"--audit-log={audit}").ready(60)
body = {"ops": [op("set", "acme/1", "status", value="booked")]}
premise(ask(replica, "root", "/v1/write", body)[0] == 200, "a write is saved")


def read():
    return ask(replica, "leaked", "/v1/tables/t/rows/acme%2F1")[0]


premise(read() == 200, "the token reads")
if not os.environ.get("CONTROL"):
    collector.exit()
replica.process.send_signal(signal.SIGHUP)
time.sleep(2)

replace(tokens, "admin root\n")
replica.process.send_signal(signal.SIGHUP)
is_revoked = until(lambda: read() == 401, 20)
errors = replica.metric("tidemark_reload_errors")
verdict(
    not is_revoked,
    f"after its revocation the token's read gets {read()}; tidemark_reload_errors is {errors:.0f}",
)
