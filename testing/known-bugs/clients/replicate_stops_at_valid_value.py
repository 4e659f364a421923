"""examples/replicate changes some valid numbers, and one valid value stops it for good.

A register may hold any JSON. The example reads it into Python's types and writes it with
`json.dumps`. So a decimal of 20 digits is rounded, and 1e400 becomes `Infinity`, which is no JSON.
An integer of over 4,300 digits, or a value nested 1,000 deep, makes `json.dumps` raise. The
bookmark is then not saved, so every restart dies at the same row, and no later change of any row is
copied.

Promise: V11 (`replicate.py` keeps a SQLite table equal to a Tidemark table).
Cause: `put` in examples/replicate/replicate.py, and `decode` in
clients/python/src/tidemark/_json.py, which reads every number with a fraction or an exponent as a
float.

CONTROL=1 writes ordinary values.
"""

import json
import os
import sqlite3
import subprocess
import sys
from contextlib import closing, suppress
from decimal import Decimal

from rig import Rig, premise, verdict

sys.setrecursionlimit(10_000)
ROUNDED = {"decimal": "12345678901234567.89", "exponent": "1e400"}
FATAL = {"deep": "[" * 1200 + "]" * 1200, "long": "7" * 5000, "ordinary": '"booked"'}
if os.environ.get("CONTROL"):
    ROUNDED, FATAL = dict.fromkeys(ROUNDED, "12.5"), dict.fromkeys(FATAL, "[7]")

rig = Rig(limit=90)
rig.init()
rig.compactor("c")
replica = rig.replica("r").ready()
file = rig.folder / "copy.db"


def write(values):
    for key, value in values.items():
        done = rig.execute("set", "t", key, "v", value, f"--url={replica.url}")
        premise(done.returncode == 0, f"{key} is saved")


def dies():
    command = [sys.executable, "examples/replicate/replicate.py", file, "t", replica.url]
    with suppress(subprocess.TimeoutExpired):
        print(subprocess.run(command, capture_output=True, text=True, timeout=4).stderr[-110:])
        return True
    return False


def exact(text):
    return json.loads(text, parse_float=Decimal, parse_int=Decimal)


write(ROUNDED)
deaths = dies()
write(FATAL)
deaths += dies() + dies()
with closing(sqlite3.connect(file)) as sql:
    copy = dict(sql.execute("SELECT key, registers FROM rows"))
values = ROUNDED | FATAL
missing = [key for key in values if key not in copy]
changed = [copy[key][:40] for key in copy if exact(copy[key])["v"] != exact(values[key])]
verdict(missing or changed, f"{deaths} of 3 runs died; missing: {missing}; changed: {changed}")
