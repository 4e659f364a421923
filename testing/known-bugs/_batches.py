"""Shared by the scripts beside it: the memory that a large batch of cold rows takes."""

import json
import random
import re
from pathlib import Path

from _faults import CONTROL
from rig import Rig, call, premise

ROWS, SIZE, MIB = 1000, 60_000, 1 << 20


def read_large_batch():
    """By how much the replica grows, and the size of the rows, in MiB."""
    rig = Rig("none", limit=300)
    rig.init()
    keys = [{"table": "t", "key": f"k{n:03}"} for n in range(ROWS)]
    fields = {"registers": {"v": random.randbytes(SIZE // 2).hex()}}
    rig.cli("import", "-", stdin="".join(json.dumps(it | fields) + "\n" for it in keys), check=True)
    rig.compactor("c")
    a = rig.replica("a", "us-east", "--hold=hot", "--memory=16MiB", "--max-bytes=16MiB").ready(60)

    def peak() -> int:
        return int(
            re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{a.process.pid}/status").read_text())[0]
        )

    before, step = peak(), 10 if CONTROL else ROWS
    for first in range(0, ROWS, step):
        body = json.dumps({"rows": keys[first : first + step]})
        status, _ = call(a.port, "POST", "/v1/read?timeout_ms=60000", body, timeout=70)
        premise(status == 200, "a batch is read")
    return (peak() - before) / 1024, ROWS * SIZE / MIB
