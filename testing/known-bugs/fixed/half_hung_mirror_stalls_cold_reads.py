"""A mirror that leaves half of its reads unanswered makes its region's cold reads take seconds.

Promise (places.md, When a mirror fails): with a mirror that is "down, hung or slower than the
home", uncached reads "take up to twice the home's time for about a second, and then go to the
home".

Cause: in `Places::race` (places/src/read.rs), a late read goes to the home only with a token of the
home's budget for repeats, unless the mirror is silent. Each timely answer of the mirror ends its
silence. The home earns few tokens, since this region hardly reads from it, and a read that wins
there earns none for its win. `try_repeat` also counts as blind, so two pass in a round trip.

CONTROL=1 leaves the mirror healthy.
"""

import base64
import json
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from _places import HOME, SYDNEY, Places
from launcher import DATABASE_URL
from rig import call, premise, verdict

ROWS, READS_A_SECOND, SECONDS = 40_000, 250, 8
# Five times the home's round trip.
LIMIT = 1.5

rig = Places("standard")
rig.init()
rows = rig.folder / "rows.jsonl"
with rows.open("w") as file:
    for number in range(ROWS):
        registers = {"v": base64.b64encode(os.urandom(1500)).decode()}
        print(json.dumps({"table": "t", "key": f"{number:06}", "registers": registers}), file=file)
rig.cli("import", rows, check=True)
rig.compactor("compactor")
rig.must("places", "set", "--bucket", DATABASE_URL, HOME, SYDNEY)
replica = rig.replica("replica", "sydney", "--hold=hot", "--memory=16MiB", "--disk=4MiB").ready(60)


def read():
    began = time.time()
    status, _ = replica.get(f"{random.randrange(ROWS):06}")
    return time.time() - began if status == 200 else float("inf")


def read_for(seconds):
    """The times of the reads that began after the first two seconds."""
    began, reads = time.time(), []
    with ThreadPoolExecutor(1500) as pool:
        for number in range(READS_A_SECOND * seconds):
            time.sleep(max(0, began + number / READS_A_SECOND - time.time()))
            reads.append(pool.submit(read))
    return [it.result() for it in reads[2 * READS_A_SECOND :]]


premise(max(read_for(4)) < LIMIT, "reads from the healthy mirror are quick")
if not os.environ.get("CONTROL"):
    fault = json.dumps({"land_late": 0.5, "late_ms": 20_000})
    call(rig.stores["sydney"].port, "PUT", "/_store/faults/all", fault)
times = read_for(SECONDS)
slow = sum(it > LIMIT for it in times)
verdict(
    slow > len(times) / 100,
    f"{slow} of {len(times)} reads took over {LIMIT} s, and the slowest {max(times):.2f} s",
)
