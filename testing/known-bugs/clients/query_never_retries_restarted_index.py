"""A query fails after all of `retry_for`, although the replica with its index was back for most of
it.

A client lists a replica without the index, and then one with it, which restarts. The call's first
round marks that one unresponsive. Later rounds leave it out, and it is never probed, because only
replicas that are nearer than the first working one are. So the call asks only the replica that can
never answer it, for 15 s.

Promises: I11 (a client tries its replicas until one has the index, and fails only if none has it),
and docs/clients.md, "Failover" (each round goes over all replicas).
Cause: `order_without_unresponsive` and `take_probe` in clients/python/src/tidemark/_health.py, and
the same in clients/typescript/src/replicas.ts and crates/retry/src/health.rs.

CONTROL=1 lists the replica with the index first.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Rig, op, premise, until, verdict

from tidemark import Client, ReadFailed

rig = Rig(limit=90)
rig.init()
rig.compactor("c")
plain = rig.replica("plain")
indexed = rig.replica("indexed", "us-east", "--hold=all", "--index=t.by_depot=depot")
plain.ready(), indexed.ready()
premise(plain.write(op("set", "S1", "depot", value="SYD"))[0] == 200, "a write is saved")
urls = [plain.url, indexed.url][:: -1 if os.environ.get("CONTROL") else 1]


def answers():
    return indexed.api("POST", "/v1/query", {"table": "t", "index": "by_depot"})[0] == 200


def by_python():
    try:
        return bool(Client(urls).count("t", "by_depot"))
    except ReadFailed:
        return False


def by_shell():
    flags = "--count", "--retry-for=15s", f"--url={','.join(urls)}"
    return rig.execute("query", "t", "by_depot", *flags).returncode == 0


premise(until(answers, 20), "the index is ready")
indexed.stop()
with ThreadPoolExecutor() as pool:
    began, calls = time.time(), [pool.submit(by_python), pool.submit(by_shell)]
    time.sleep(0.5)
    indexed.start()
    premise(until(answers, 7), "the index is soon back")
    back = time.time() - began
failed = sum(not it.result() for it in calls)
took = time.time() - began
verdict(
    failed, f"the index was back after {back:.1f} s; {failed} of 2 queries failed, in {took:.1f} s"
)
