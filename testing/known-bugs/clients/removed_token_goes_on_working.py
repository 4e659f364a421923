"""The operator comments out the only token, which has leaked, and sends SIGHUP. It still deletes
rows. With TYPO=1 it is removed from a file in which another line has a mistake. Breaks S8 and S15;
docs/access.md admits it (S16).

Cause: crates/access/src/file.rs takes a file with no token for bad, and `reload` in
crates/tidemark/src/server/reload.rs then keeps every old token. CONTROL=1 replaces the token."""

import os
import signal
import time

from rig import Rig, op, premise, verdict

LEAKED, OTHER = "a1" * 16, "b2" * 16
rig = Rig("none", limit=60)
rig.init()
rig.compactor("c")
tokens = rig.folder / "tokens"
tokens.write_text(f"write {LEAKED}\n")
replica = rig.replica("r", "us-east", f"--token-file={tokens}").ready()


def write(change):
    headers = {"Authorization": f"Bearer {LEAKED}"}
    return replica.api("POST", "/v1/write", {"ops": [change]}, headers=headers)[0]


premise(write(op("incr", "row", "n", by=1)) == 200, "the token works")
if os.environ.get("CONTROL"):
    tokens.write_text(f"write {OTHER}\n")
else:
    tokens.write_text(
        f"write {OTHER} tables=t\n" if os.environ.get("TYPO") else f"# write {LEAKED}\n"
    )
replica.process.send_signal(signal.SIGHUP)
time.sleep(2)
status = write(op("delete", "row"))
verdict(status == 200, f"a delete with the removed token gets {status}")
