"""Behind the shipped HAProxy file, a query fails for good with `unavailable`, if one of the three
replicas has the index. No fault is needed.

Breaks docs/queries.md: "give it to one or two replicas in each region", and "A client tries its
replicas until one has the index". docs/deploying.md lists the rules for a balancer, and has none
for queries.

Cause: deploy/haproxy/haproxy.cfg sends a client to one replica by its address. `retry-on 503` with
`option redispatch` avoids only the server that was tried last, so with a consistent hash the three
tries go to A, B and A. The library has one URL, so each of its rounds does the same.

The script puts the replica with the index at each of the three places in turn. CONTROL=1 gives all
three the index."""

import os
import subprocess

from launcher import ROOT
from rig import Rig, call, premise, until, verdict

from tidemark import Client, ReadFailed, RowId

INDEX = "--hold=all", "--index=t.by_depot=depot"
rig = Rig("none", limit=150)
rig.init()
rig.compactor("c")
indexed = rig.replica("indexed", "us-east", *INDEX).ready()
flags = INDEX if os.environ.get("CONTROL") else ()
others = [rig.replica(name, "us-east", *flags).ready() for name in ("a", "b")]
direct = Client(indexed.url, retry_for=60)
direct.write([RowId("t", "k").set("depot", "SYD")])
premise(direct.count("t", "by_depot", ["SYD"]).value == 1, "the index is ready")


def count_through_balancer(replicas):
    port, file = rig.ports.claim(), rig.folder / "haproxy.cfg"
    text = (ROOT / "deploy/haproxy/haproxy.cfg").read_text()
    for at, replica in enumerate(replicas):
        text = text.replace(f"replica-{at}.example.com:7400", f"127.0.0.1:{replica.port}")
    file.write_text(text.replace("bind :7400", f"bind 127.0.0.1:{port}"))
    with subprocess.Popen(["haproxy", "-q", "-db", "-n", "100", "-f", file]) as balancer:
        try:
            premise(until(lambda: call(port, "GET", "/readyz")[0] == 200, 20), "HAProxy starts")
            db = Client(f"http://127.0.0.1:{port}").session(direct.session_token)
            return db.count("t", "by_depot", ["SYD"]).value
        except ReadFailed as error:
            return error.code
        finally:
            balancer.kill()


answers = [count_through_balancer([*others[:at], indexed, *others[at:]]) for at in range(3)]
verdict("unavailable" in answers, f"with the index at replica 0, 1 and 2: {answers}")
