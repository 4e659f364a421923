"""One write with an idempotency key and a made-up session token makes its replica keep all of the
fleet's writes in memory.

Promises: L11 (`--memory` bounds the recent tides) and S20 (no request makes a process exceed its
memory limits).

There is no fault. Acme sends a single small write with a plain key, `timeout_ms=30000`, and a
session token that names a later tide. It rightly gets `behind_session` after 30 s. Meanwhile bolt
overwrites 200 scans at another replica, at 12 MB a second. Acme's replica grows by just that much:
to 400 MiB, where `--memory 64MiB` and `--max-bytes 16MiB` allow 128. The growth does not depend on
`--memory`. So with the defaults, 30 MB a second reach the 1 GiB of the shipped Kubernetes file, at
every replica that gets such a request.

Cause: `next_step` (crates/replica/src/write/keyed/mod.rs) calls `pin_new_tides` for the lookup of
the receipt, and keeps the pin through `when_writable`, which waits for the session. `Layers::evict`
(state/layers/mod.rs) never drops a pinned tide, and nothing bounds their size.

`keep` is short only to spare the disk.

Control: CONTROL=1 sends the same write without a key. It waits as long, and the replica stays at 65
MiB."""

import base64
import os
import random
import time

from _customers import CONTROL, Customer, memory_mib, repeat, token_flag, token_of_a_later_tide
from rig import Rig, op, premise, verdict

rig = Rig("none", limit=150)
rig.init("--keep=5s")
rig.compactor("compactor")
flags = token_flag(rig), "--hold=hot"
small = rig.replica("small", "us-east", *flags, "--memory=64MiB", "--max-bytes=16MiB").ready(60)
acme, bolt = (
    Customer(small, "acme"),
    Customer(rig.replica("other", "us-east", *flags).ready(60), "bolt"),
)


def write_a_megabyte():
    began = time.time()
    scans = (base64.b64encode(os.urandom(45_000)).decode() for _ in range(22))
    result = bolt.write(
        [op("set", f"bolt/{random.randrange(200)}", "scan", value=it) for it in scans]
    )
    time.sleep(max(0, began + 1 / 3 - time.time()))
    return result


load = repeat(write_a_megabyte, time.time() + 42, threads=4)
time.sleep(10)
before = memory_mib(small, "VmHWM")
headers = {"Tidemark-Session": token_of_a_later_tide(acme)} | (
    {} if CONTROL else {"Idempotency-Key": "order-17"}
)
_, answer, seconds = acme.write([op("incr", "acme/1", "n", by=1)], "timeout_ms=30000", headers)
premise(sum(status == 200 for status, _, _ in load()) > 300, "bolt's writes are saved")

after, allowed = memory_mib(small, "VmHWM"), 64 * 3 // 2 + 2 * 16
premise(before <= allowed, f"the replica is within its limits at first, and not at {before} MiB")
verdict(
    after > allowed,
    f"{answer.get('code')} after {seconds:.0f} s; the replica went from {before} to {after} MiB, "
    f"and may take {allowed}",
)
