"""Eight shards of a watch resume 450,000 keys of 256 bytes from the history, within `--memory`.

Promise L11. CONTROL=1 uses keys of 12 bytes, and puts the other bytes in the value.
"""

import base64
import http.client
import json
import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import Rig, op, premise, until, verdict

ROWS = int(os.environ.get("ROWS", 450_000))
SHARDS = int(os.environ.get("SHARDS", 8))
KEY_BYTES = 12 if os.environ.get("CONTROL") else int(os.environ.get("KEY_BYTES", 256))
PATIENCE = int(os.environ.get("PATIENCE", 30))

rig = Rig("none", limit=400)
rig.init("--history=1h", "--keep=5s", "--snapshot-every=2s")
rig.compactor("compactor")
writer = rig.replica("writer").ready()


def watch(node, query, last=None):
    link = http.client.HTTPConnection("127.0.0.1", node.port, timeout=12)
    link.request(
        "GET", f"/v1/tables/t/watch?{query}", headers={"Last-Event-ID": last} if last else {}
    )
    return link.getresponse()


def write(_):
    texts = [base64.urlsafe_b64encode(os.urandom(768)).decode() for _ in range(1000)]
    ops = [op("set", it[:KEY_BYTES], "v", value=it[KEY_BYTES:256]) for it in texts]
    return until(lambda: writer.write(*ops)[0] == 200, 30)


with watch(writer, "rows=false") as stream:
    first = next(line[3:].strip().decode() for line in stream if line.startswith(b"id:"))
with ThreadPoolExecutor(4) as pool:
    premise(all(pool.map(write, range(ROWS // 1000))), "the rows are saved")
time.sleep(12)
reader = rig.replica("reader", "us-east", "--memory=256MiB", "--hold=hot").ready()


def peak_mib():
    return (
        int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{reader.process.pid}/status").read_text())[1])
        >> 10
    )


keys, resets, streams, progress_at = set(), [], [], [time.time()]


def goes_on():
    return len(keys) < ROWS and not resets and time.time() < progress_at[0] + PATIENCE


def consume(shard):
    last = first
    while goes_on():
        streams.append(shard)
        try:
            with watch(reader, f"rows=false&shard={shard}/{SHARDS}", last) as stream:
                for line in stream:
                    if line.startswith(b"id:"):
                        last = line[3:].strip().decode()
                    elif line.startswith(b"event: reset"):
                        resets.append(shard)
                    elif line.startswith(b"data:"):
                        key = json.loads(line[5:]).get("key")
                        if key and key not in keys:
                            keys.add(key)
                            progress_at[0] = time.time()
                    if not goes_on():
                        return
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.2)


before, began = peak_mib(), time.time()
threads = [threading.Thread(target=consume, args=(shard,)) for shard in range(SHARDS)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
allowed = 256 * 3 // 2 + 2 * 64
verdict(
    len(keys) < ROWS or peak_mib() > allowed,
    f"{len(keys)} of {ROWS} keys came in {time.time() - began:.0f} s, "
    f"on {len(streams)} streams with "
    f"{len(resets)} resets; memory rose from {before} to {peak_mib()} MiB, "
    f"and {allowed} are allowed",
)
