"""After a real shortage, 1% of random 503s kept a fleet slowed, and its cold reads refused (L9).

Each 503 prolonged a shortage while the tides carried its flag (bucket/src/client/throttling).
CONTROL=1 has the same random 503s, but no shortage before them."""

import json
import random
import time

from _faults import CONTROL, start_gatherer
from losing import create, in_background
from rig import Rig, premise, until, verdict

ROWS = 20_000
rig = Rig("none", limit=300)
rig.init()
rows = (
    {"table": "t", "key": f"k{n}", "registers": {"v": random.randbytes(1000).hex()}}
    for n in range(ROWS)
)
rig.cli("import", "-", stdin="".join(json.dumps(row) + "\n" for row in rows), check=True)
c = start_gatherer(rig)
replicas = [
    rig.replica(name, "us-east", "--hold=hot", "--memory=16MiB", "--disk=1MiB") for name in "abd"
]
answers, is_over = [], False


def read(node):
    while not is_over:
        answers.append(node.get(f"k{random.randrange(ROWS)}", "pull=none")[0])
        time.sleep(0.02)


def write(node):
    while not is_over:
        create(node, "busy")
        time.sleep(0.1)


for node in replicas:
    node.ready(60)
    for work in (write, read, read, read, read):
        in_background(lambda work=work, node=node: work(node))
if not CONTROL:
    rig.fault("all", unavailable=0.35)
    premise(until(lambda: c.metric("tidemark_gap_doublings"), 60), "the fleet slows down")
    time.sleep(5)
rig.fault("all", unavailable=0.01)
time.sleep(25)
answers.clear()
time.sleep(5)
is_over = True
doublings, refused = c.metric("tidemark_gap_doublings"), answers.count(429)
verdict(
    doublings or refused > len(answers) / 10,
    f"30 s later the gaps are doubled {doublings:.0f} times, and {refused} of {len(answers)} "
    "reads are refused",
)
