"""Behind the shipped HAProxy file, one replica that is cut off from the bucket keeps its share of
the readers for the whole cut, although two others are healthy. Those clients see no change of
anyone else (the answers are marked stale), and after a write of their own every read takes 5 s. If
a second replica is cut off, such reads, strong reads and watches can fail, as in
`balancer_never_reaches_the_index`.

Breaks B10, and C3 (docs/clients.md: a client "avoids stale answers"). docs/deploying.md does not
say that a balancer takes this away.

Cause: the backend `reads` in deploy/haproxy/haproxy.cfg checks only `/readyz?for=reads`, so a
cut-off replica ranks with the current ones. It should get reads only while none passes `/readyz`.

CONTROL=1 gives the client the three replicas' own URLs, with the one that is cut off first."""

import atexit
import os
import subprocess
import time

from launcher import ROOT
from rig import Rig, call, premise, until, verdict

from tidemark import Client, RowId

rig = Rig("none", limit=120)
rig.init()
rig.compactor("c")
replicas = [rig.replica(f"r{at}").ready() for at in range(3)]
port, file = rig.ports.claim(), rig.folder / "haproxy.cfg"
text = (ROOT / "deploy/haproxy/haproxy.cfg").read_text()
for at, replica in enumerate(replicas):
    text = text.replace(f"replica-{at}.example.com:7400", f"127.0.0.1:{replica.port}")
file.write_text(text.replace("bind :7400", f"bind 127.0.0.1:{port}"))
atexit.register(subprocess.Popen(["haproxy", "-q", "-db", "-n", "100", "-f", file]).kill)
premise(until(lambda: call(port, "GET", "/readyz")[0] == 200, 20), "HAProxy starts")

direct = [it.url for it in replicas]
db = Client(direct if os.environ.get("CONTROL") else f"http://127.0.0.1:{port}")
row, name = RowId("t", "k"), db.status()["name"]
rig.fault(name, cut="drop")
Client([it.url for it in replicas if it.name != name]).write([row.incr("n")])
time.sleep(15)
answer = db.get(row)
db.write([row.incr("n")])
began = time.time()
db.get(row)
verdict(
    answer.value is None,
    f"15 s after another's write: {answer.value}, stale: {answer.stale}; "
    f"a read after its own write took {time.time() - began:.1f} s",
)
