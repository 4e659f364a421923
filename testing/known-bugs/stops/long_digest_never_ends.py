#!/usr/bin/env python3
"""With `--keep 0s` and steady writes, the digest of a far `--hold hot` replica times out for as long as writes go on.

Cause: a digest is one hash of the rows in order, at one version, and readers pin nothing in the bucket. When a file is swept, the
rows of that version are gone, so `walk` begins again. `Preloaded` then keeps the short-lived files in memory, but for a digest only
as far as `--max-bytes` has room. A digest that needs more, and outlasts `keep`, never ends. A small `--max-bytes` stands in
for a large database here. A cure needs a lease on files, or a digest that can be updated row by row.
CONTROL=1 uses the default `--max-bytes`."""
from rig import *
from proxy import Proxy
import base64, random, threading
rig = Rig(16380, limit=110)
created = rig.cli("init", "--snapshot-every", "200ms", "--keep", "0s")
premise(created.returncode == 0, created.stderr)
is_slow = False
def slow_link(request, forward):
    if "range" in request.headers: time.sleep(1.5 if is_slow else 0)
    return forward()
rig.compactor("c")
near = rig.replica("near")
limit = "64MiB" if os.environ.get("CONTROL") else "8MiB"
far = rig.replica("far", "sydney", "--hold", "hot", "--memory", "1MiB", "--max-bytes", limit, env=Proxy(rig, slow_link).env)
near.ready(); far.ready()
def change(row): return op("set", f"r{row:04}", "v", value=base64.b64encode(os.urandom(6000)).decode())
for first in range(0, 3000, 300):
    premise(near.write(*map(change, range(first, first + 300)))[0] == 200, "the rows are saved")
def write():
    while True: near.write(*map(change, random.sample(range(3000), 50)))
for _ in range(2): threading.Thread(target=write, daemon=True).start()
time.sleep(8)
premise(until(lambda: not far.get("none", "timeout_ms=7000")[1].get("stale", True), 10), "the replica is current")

is_slow, began = True, time.time()
status, answer = far.api("GET", "/v1/digest?timeout_ms=50000", timeout=55)
verdict(status != 200, f"a digest that was allowed 50 s got {answer.get('code', 'an answer')} after {time.time() - began:.1f} s")
