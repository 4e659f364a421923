"""Large writes beyond a token's limits leave only short lines in the audit log.

CONTROL=1 uses a token that may only read."""

from _access import ask
from _faults import CONTROL
from rig import Rig, op, premise, until, verdict

WRITES = 50
rig = Rig("none", limit=240)
rig.init()
tokens, audit = rig.folder / "tokens", rig.folder / "audit"
tokens.write_text(f"{'read' if CONTROL else 'write'} acme table=t prefix=acme/\n")
rig.compactor("c")
a = rig.replica("a", "us-east", f"--token-file={tokens}", f"--audit-log={audit}").ready(60)
body = {"ops": [op("incr", f"other/{n:01000}", "n", by=1) for n in range(1000)]}
statuses = [ask(a, "acme", "/v1/write", body, timeout=20)[0] for _ in range(WRITES)]
premise(200 not in statuses, "no write is saved")
is_filled = until(lambda: audit.stat().st_size > 10e6, 5)
verdict(is_filled, f"{WRITES} refused writes took {audit.stat().st_size / 1e6:.0f} MB of the log")
