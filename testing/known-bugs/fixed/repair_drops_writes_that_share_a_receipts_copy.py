"""`repair` of lost tides keeps the writes that tokens with different limits made under one key.

Two customers send the same increment under `order-17`, seconds apart, and both are saved.

CASE=limits: one token with two sets of limits sends one write to two replicas at once.
CASE=root: an unlimited and a limited token send different writes under one key. CONTROL=1 gives
the customers different keys, or the token equal limits.
"""

import os

from _faults import CONTROL, restart_fleet, settle, start_gatherer, strong_rows, tides_and_copies
from losing import in_background, kill_all, lose, repair
from rig import Rig, op, premise, until, verdict

CASE, ONE, TWO = os.environ.get("CASE", "customers"), "1" * 32, "2" * 32
GRANTS = {
    "customers": [(ONE, "table=t,acme"), (TWO, "table=t,bolt")],
    "limits": [(ONE, "table=t"), (ONE, "table=t" if CONTROL else "table=t,u")],
    "root": [(ONE, ""), (TWO, "table=t")],
}[CASE]


def tide():
    return reader.get("before")[1].get("version", {}).get("tide", 0)


def send(at):
    key = f"order-{at}" if CONTROL and CASE != "limits" else "order-17"
    headers = {"Authorization": f"Bearer {GRANTS[at][0]}", "Idempotency-Key": key}
    body = {"ops": [op("incr", "stock", "n", by=1 + at * (CASE == "root"))]}
    return replicas[at].api("POST", "/v1/write?timeout_ms=25000", body, 30, headers)[0]


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
start_gatherer(rig)
reader, replicas = rig.replica("reader").ready(60), []
for at, (token, limits) in enumerate(GRANTS):
    (file := rig.folder / f"tokens-{at}").write_text(f"write {token} {limits}\n")
    replicas.append(rig.replica(f"r{at}", "us-east", f"--token-file={file}").ready(60))
settle(reader)
first = premise(until(tide, 30), "a read") + 1
if CASE == "limits":
    statuses = [wait() for wait in [in_background(lambda at=at: send(at)) for at in (0, 1)]]
else:
    statuses, seen = [send(0)], tide()
    premise(until(lambda: tide() > seen + 4, 60), "tides pass between the two writes")
    statuses.append(send(1))
premise(statuses == [200, 200], "both are saved")
before = reader.count("stock", query="pull=strong")
last = premise(until(tide, 30), "a read") + 3
premise(until(lambda: tide() > last + 2, 60), "later tides follow")
kill_all(rig)
lose(rig, *tides_and_copies(rig, first, last))
premise(repair(rig).returncode == 0, "the repair succeeds")

new = restart_fleet(rig)[1]
premise(strong_rows(new), "a strong read after the repair")
after = new.count("stock", query="pull=strong")
verdict(after != before, f"the counter was {before}, and is {after} after the repair")
