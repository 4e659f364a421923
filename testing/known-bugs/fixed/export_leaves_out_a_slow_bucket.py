"""One bucket forgets its last second without a trace, while both others answer within 2.5 s. The
fault model covers that. `export` waits for London, which alone has a dead replica's last writes,
so the backup has them. [O1, H1, FM5, Q19]

Variants: `DELAY_MS` is added to London's answers to the command. `FAILURES=4` makes London quick,
and fails the command's first 4 listings of the logs. `COMMAND=snapshot` makes a snapshot, and
exports that with every bucket quick.
Control: CONTROL=1 leaves London healthy.
"""

import json
import os
import time

from _quorum import URLS, Quorum, say
from _three import CONTROL, behind_proxies
from losing import BUSY
from rig import op, premise, until, verdict

FAILURES = int(os.environ.get("FAILURES", 0))
DELAY_MS = int(os.environ.get("DELAY_MS", 0 if FAILURES else 1300))

q = Quorum(limit=150)
compactor = q.start("compactor", "c", "us-east")
premise(until(compactor.gathers, 60), "the compactor gathers")
writer = q.start("replica", "w", "us-east").ready(60)
for _ in range(4):
    premise(writer.write(op("incr", "before", "n", by=1))[0] == 200, "a write is saved")
    time.sleep(0.3)

compactor.kill()
time.sleep(0.5)
q.fault_at("sydney", "w", cut="reset")  # No hedge may store a third copy.
q.store_call("us-east", "POST", "backup")
for _ in range(2):
    premise(writer.write(op("incr", "k", "n", by=1))[0] == 200, "a write is saved")
writer.kill()
time.sleep(0.3)
q.store_call("us-east", "POST", "rollback")
say("2 writes are saved, and US-East has lost its last second")

durations, failed = [], []


def rule(place, request, forward):
    if place != "london" or CONTROL:
        return forward()
    if len(failed) < FAILURES and "logs" in request.path:
        failed.append(request.path)
        return BUSY
    began = time.time()
    time.sleep(DELAY_MS / 1000)
    answer = forward()
    durations.append(time.time() - began)
    return answer


def count_in(done):
    rows = [json.loads(line) for line in done.stdout.splitlines()]
    return sum(it["counters"]["n"] for it in rows if it["key"] == "k")


is_snapshot = os.environ.get("COMMAND") == "snapshot"
direct, q.variables = q.variables, q.variables | behind_proxies(q, rule)
command = ("snapshot", "create", "s") if is_snapshot else ("export",)
done = q.execute(*command, "--bucket", URLS)
q.variables = direct
say(f"exit {done.returncode}: {done.stderr.strip()}")
slowest = max(durations, default=0)
say(f"London failed {failed}, and its slowest answer took {slowest:.2f} s")
premise(slowest < 2.5, "London answers within 2.5 s")
healthy = q.cli("export")
premise(healthy.returncode == 0 and count_in(healthy) == 2, "London has the writes")
if done.returncode != 0:
    verdict(False, "the command fails")
if is_snapshot:
    done = q.cli("export", "--at=s")
    premise(done.returncode == 0, f"the snapshot is exported: {done.stderr}")
verdict(count_in(done) != 2, f"saved 2; the backup has {count_in(done)}")
