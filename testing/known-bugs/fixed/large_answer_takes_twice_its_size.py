"""A scan of large rows stays within `--memory` and `--max-bytes`, whatever its `limit`.

CONTROL=1 reads the same rows in pages of 10."""

import json
import random
import re
from pathlib import Path

from _faults import CONTROL
from rig import Rig, premise, until, verdict

ROWS, SIZE, MIB = 1000, 60_000, 1 << 20
rig = Rig("none", limit=300)
rig.init()
row = {"table": "t", "registers": {"v": random.randbytes(SIZE // 2).hex()}}
lines = "".join(json.dumps(row | {"key": f"k{n:03}"}) + "\n" for n in range(ROWS))
rig.cli("import", "-", stdin=lines, check=True)
rig.compactor("c")
a = rig.replica("a", "us-east", "--hold=hot", "--memory=16MiB", "--max-bytes=16MiB").ready(60)


def peak():
    return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{a.process.pid}/status").read_text())[0])


def page(after):
    query = f"limit={10 if CONTROL else ROWS}&after={after}&timeout_ms=60000"
    status, answer = a.api("GET", f"/v1/tables/t/rows?{query}", timeout=70)
    return status == 200 and answer


before, after = peak(), ""
while after is not None:
    after = premise(until(lambda after=after: page(after), 60), "a page is read")["next"]
grown, size = (peak() - before) / 1024, ROWS * SIZE / MIB
verdict(grown > 32, f"{size:.0f} MiB of rows took {grown:.0f} MiB, with limits of 32 in all")
