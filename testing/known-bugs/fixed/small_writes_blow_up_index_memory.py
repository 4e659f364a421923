"""Small writes to rows with large indexed values keep a replica within its `--memory`.

A table has 8,000 rows with an indexed `status` and text of 60 kB.
Eight writes change each `status`.
Promises I9 and L11. CONTROL=1 changes a register that is not indexed.
"""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import Rig, op, premise, until, verdict

ROWS, ALLOWED_MIB = int(os.environ.get("ROWS", 8000)), 256 * 1.5 + 2 * 64
FIELD = "other" if os.environ.get("CONTROL") else "status"

rig = Rig("none", 200)
rig.init("--snapshot-every=2s")
rig.compactor("c")
writer = rig.replica("writer", "us-east", "--hold=hot").ready()


def save(ops):
    premise(until(lambda: writer.write(*ops)[0] == 200, 30), "a write is saved")


def load(first):
    keys = [f"{n:05}" for n in range(first, first + 50)]
    texts = [op("set", key, "text", value=key + "x" * 60_000) for key in keys]
    save(texts + [op("set", key, "status", value="open") for key in keys])


def change(first):
    save([op("set", f"{n:05}", FIELD, value="done") for n in range(first, first + 1000)])


def count(status):
    query = {"table": "t", "index": "i", "equals": [status], "count": True}
    return indexed.api("POST", "/v1/query?pull=strong", query)[1].get("count")


def peak_mib():
    status = Path(f"/proc/{indexed.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


with ThreadPoolExecutor(3) as pool:
    list(pool.map(load, range(0, ROWS, 50)))
time.sleep(6)
indexed = rig.replica("indexed", "us-east", "--hold=all", "--index=t.i=status,text").ready()
premise(until(lambda: count("open") == ROWS, 60), "the index is built")
indexed.restart().ready()
premise(until(lambda: count("open") == ROWS, 60), "the index is back")
before = peak_mib()
premise(before < ALLOWED_MIB, "the replica starts within its memory")

with ThreadPoolExecutor(ROWS // 1000) as pool:
    list(pool.map(change, range(0, ROWS, 1000)))
premise(until(lambda: count("done" if FIELD == "status" else "open") == ROWS, 60), "an answer")
after, builds = peak_mib(), indexed.api("GET", "/v1/status")[1]["indexes"][0].get("builds")
verdict(
    after > ALLOWED_MIB,
    f"peak memory went from {before} to {after} MiB, of {ALLOWED_MIB:.0f} allowed; "
    f"{builds} rebuilds",
)
