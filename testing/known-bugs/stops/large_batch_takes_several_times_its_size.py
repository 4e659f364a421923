"""One large batch read of cold rows takes twice its size in memory, far beyond the limits.

The cause of the second copy is not traced. CONTROL=1 reads the same rows in batches of 10."""

import json
import random
import re
from pathlib import Path

from _faults import CONTROL
from rig import Rig, call, premise, verdict

ROWS, SIZE, MIB = 1000, 60_000, 1 << 20
rig = Rig("none", limit=300)
rig.init()
keys = [{"table": "t", "key": f"k{n:03}"} for n in range(ROWS)]
fields = {"registers": {"v": random.randbytes(SIZE // 2).hex()}}
rig.cli("import", "-", stdin="".join(json.dumps(it | fields) + "\n" for it in keys), check=True)
rig.compactor("c")
a = rig.replica("a", "us-east", "--hold=hot", "--memory=16MiB", "--max-bytes=16MiB").ready(60)


def peak() -> int:
    return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{a.process.pid}/status").read_text())[0])


before, step = peak(), 10 if CONTROL else ROWS
for first in range(0, ROWS, step):
    body = json.dumps({"rows": keys[first : first + step]})
    status, _ = call(a.port, "POST", "/v1/read?timeout_ms=60000", body, timeout=70)
    premise(status == 200, "a batch is read")
grown, size = (peak() - before) / 1024, ROWS * SIZE / MIB
verdict(grown > 32 + size, f"{size:.0f} MiB of rows took {grown:.0f} MiB, with limits of 32 in all")
