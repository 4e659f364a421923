"""One call of the Python client increments a counter twice. Its first answer is lost, and before it
resends, the operator lets its token use one more table. Breaks K1 and C1; docs/access.md admits it.

Cause: `Scope::own_key` in crates/access/src/scope.rs hashes the token's limits into the stored key.
CONTROL=1 reloads the same limits."""

import os
import signal
import time

from proxy import Proxy
from rig import Rig, premise, verdict

from tidemark import Client, RowId

TOKEN = "a1" * 16
rig = Rig("none", limit=60)
rig.init()
rig.compactor("c")
tokens = rig.folder / "tokens"
tokens.write_text(f"write {TOKEN} name=scanners table=t\n")
replica = rig.replica("r", "us-east", f"--token-file={tokens}").ready()
keys = []


def lose_first_answer(request, forward):
    answer = forward()
    if request.path.startswith("/v1/write"):
        keys.append(request.headers.get("idempotency-key"))
        if len(keys) == 1:
            if not os.environ.get("CONTROL"):
                tokens.write_text(f"write {TOKEN} name=scanners table=t,scans\n")
            replica.process.send_signal(signal.SIGHUP)
            time.sleep(0.3)
            return None
    return answer


network = Proxy(rig, lose_first_answer)
network.store_port = replica.port
with Client(f"http://127.0.0.1:{network.server_port}", token=TOKEN) as db:
    db.write([RowId("t", "row").incr("n")])
premise(len(keys) > 1 and len(set(keys)) == 1, f"the write is sent again with its key: {keys}")
_, answer = replica.get("row", "pull=strong", headers={"Authorization": f"Bearer {TOKEN}"})
count = answer["row"]["counters"]["n"]
verdict(count != 1, f"one increment counts {count} times")
