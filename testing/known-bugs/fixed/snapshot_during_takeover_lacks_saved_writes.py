"""A named snapshot that is made around a takeover has every write that was saved before it began
(promises H1 and U1).

In a quorum, the gatherer's last tides reach only its own bucket, and it dies. Those tides have ten
saved rows. One more write is saved, and is in no tide. `snapshot create` begins. Six seconds later
a compactor takes over that cannot reach the first bucket, so those tides do not count. Its own
first tide is slow.

CONTROL=1 does not delay the successor's first tide.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from launcher import DATABASE_URL
from proxy import Proxy
from rig import Rig, call, op, premise, until, verdict

LARGER_THAN_A_SEAL = 64
rig = Rig("none", limit=150)
rig.init_quorum()
compactor = rig.compactor("c", "us-east", "--region=us-east")
replica = rig.replica("r", "sydney").ready(60)
premise(until(compactor.gathers, 30), "the compactor gathers")

for region in ("london", "sydney"):
    call(rig.stores[region].port, "PUT", "/_store/faults/c", '{"cut": "drop", "only": "writes"}')
rows = [op("set", f"S{n}", "status", value="booked") for n in range(10)]
premise(replica.write(*rows)[0] == 200, "the first write is saved")
time.sleep(0.5)
compactor.kill()
premise(replica.write(op("incr", "total", "n", by=10))[0] == 200, "the second write is saved")
replica.kill()


def delay_tides(request, forward):
    is_tide = "/tides/" in request.path and len(request.body) > LARGER_THAN_A_SEAL
    if is_tide and not os.environ.get("CONTROL"):
        time.sleep(max(0, began + 11 - time.time()))
    return forward()


endpoints = {}
for region in ("london", "sydney"):
    via = Proxy(rig, delay_tides)
    via.store_port = rig.stores[region].port
    endpoints[f"TIDEMARK_PLACE_{region.upper()}_AWS_ENDPOINT_URL"] = via.env["AWS_ENDPOINT_URL"]
rig.fault("d", cut="reset")
with ThreadPoolExecutor() as pool:
    began = time.time()
    creating = pool.submit(rig.execute, "snapshot", "create", "--bucket", DATABASE_URL, "safe")
    time.sleep(5.5)
    flags = "--bucket=london=s3://london/db", "--name=d", "--region=london"
    successor = rig.spawn("compactor", "d", "london", *flags, env=endpoints)
    done = creating.result()
print(
    f"after {time.time() - began:.0f} s, exit {done.returncode}:",
    (done.stdout + done.stderr).strip(),
)
premise(until(successor.gathers, 30), "the successor gathers")
if done.returncode:
    verdict(False, "the snapshot was refused")


def keys(bucket, *flags):
    lines = rig.execute("export", "--bucket", bucket, *flags, check=True).stdout.splitlines()
    return {json.loads(it)["key"] for it in lines}


rig.cli("restore", "--at=safe", "--into=s3://test/restored", check=True)
live, kept, restored = (
    keys(DATABASE_URL),
    keys(DATABASE_URL, "--at=safe"),
    keys("s3://test/restored"),
)
premise(len(live) == 11, "the database has every row")
print(f"the snapshot has {sorted(kept)}, and its restore {sorted(restored)}")
verdict(
    live != kept or live != restored,
    f"saved rows that the snapshot lacks: {len(live - kept)} of 11",
)
