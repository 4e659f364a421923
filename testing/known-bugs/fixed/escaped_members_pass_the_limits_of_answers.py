"""A page of members that JSON must escape keeps to the limit of answers, and Node.js can read it.

CONTROL=1 uses members that need no escapes."""

import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _faults import CONTROL
from launcher import ROOT
from rig import Rig, call, op, premise, until, verdict

ROWS, MEMBERS, MIB = 140, 660, 1 << 20
CLIENT = ROOT / "clients/typescript/dist/node.js"
SCAN = """
const { Client } = await import(process.argv[1]);
const db = new Client([process.argv[2]], { timeoutMs: 30000 });
try { for await (const row of db.scan("t")); } catch {}
db.close();
"""
rig = Rig("none", limit=300)
rig.init()
rig.compactor("c")
writer = rig.replica("w").ready()


def write(row):
    text = ("x" if CONTROL else "\x01") * 1020
    ops = [op("add", f"k{row:03}", "s", member=f"{n:04}{text}") for n in range(MEMBERS)]
    body = json.dumps({"ops": ops})
    return until(lambda: call(writer.port, "POST", "/v1/write", body)[0] == 200, 60)


with ThreadPoolExecutor(4) as pool:
    premise(all(pool.map(write, range(ROWS))), "the rows are written")
reader = rig.replica("r", "us-east", "--memory=256MiB").ready(60)


def page_size():
    path = "/v1/tables/t/rows?limit=500&timeout_ms=30000"
    status, text = call(reader.port, "GET", path, timeout=40)
    return status == 200 and len(text) / MIB


size = premise(until(page_size, 60), "a page is read")
status = Path(f"/proc/{reader.process.pid}/status").read_text()
peak = int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) / 1024
figure, has_crashed = f"the page has {size:.0f} MiB, and the replica took {peak:.0f} MiB", False
if CLIENT.exists():
    command = ["node", "--input-type=module", "-e", SCAN, CLIENT, reader.url]
    has_crashed = b"RangeError" in subprocess.run(command, capture_output=True).stderr
    figure += f"; Node.js {'crashed' if has_crashed else 'lived'}"
verdict(size > 192 or has_crashed, figure)
