"""A write counted twice if its token had other limits when it was sent again.

Each replica here gives one token other limits, as during a change of the token files. Every write
goes to all of them: to each one first, and to all at once."""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import Rig, op, premise, verdict

TOKEN = "a1" * 16
HEADERS = {"Authorization": f"Bearer {TOKEN}"}
rig = Rig("none", limit=180)
rig.init()
rig.compactor("c")
replicas = [rig.replica("open")]
for at, limits in enumerate(["", "table=t name=scanners", "table=t,u name=scanners", "prefix=k"]):
    (file := rig.folder / f"tokens-{at}").write_text(f"write {TOKEN} {limits}\n")
    replicas.append(rig.replica(f"r{at}", "us-east", f"--token-file={file}"))
homes = [it.ready().api("GET", "/readyz")[1]["home"] for it in replicas]


def send(replica, key):
    body, headers = {"ops": [op("incr", "k", "n", by=1)]}, HEADERS | {"Idempotency-Key": key}
    return replica.api("POST", "/v1/write?timeout_ms=30000", body, 40, headers)[0]


def deliver(form, at, is_first):
    key = form.format(name=f"{at}-{is_first}", born=int(time.time()), home=homes[at])
    first = [send(replicas[at], key)] if is_first else []
    with ThreadPoolExecutor(len(replicas)) as pool:
        return [*first, *pool.map(lambda it: send(it, key), replicas)]


forms = "{name}", "tidemark:{born}.{name}", "tidemark:{born}.{name}@{home}"
writes = [(it, at, first) for it in forms for at in range(len(homes)) for first in (True, False)]
with ThreadPoolExecutor(len(writes)) as threads:
    statuses = {it for some in threads.map(lambda write: deliver(*write), writes) for it in some}
status, answer = replicas[0].get("k", "pull=strong&timeout_ms=30000")
premise(status == 200, "the row is read")
count = answer["row"]["counters"]["n"]
verdict((statuses, count) != ({200}, len(writes)), f"{statuses}: {len(writes)} counted {count}")
