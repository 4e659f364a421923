"""On S3, a replica whose clock is 20 minutes off saves nothing, and blames its credentials.

Promise: "Any clock is wrong" is a fault that Tidemark is designed for (docs/fault-model.md), and a
machine that is ahead or behind "uses the store's time" (docs/promises.md, "Clocks"). Only the
runbook's entry for an alert mentions that S3 refuses a signature that is 15 minutes off, with 403
`RequestTimeTooSkewed`. The development store checks no signature, so no test of clocks meets that.
Amazon's own clients sign again by the answer's `Date`:
https://github.com/smithy-lang/smithy-rs/pull/4800

Cause: `Signer::second` (crates/bucket/src/client/signer.rs) signs by `wall_clock_ms`, although the
process knows the store's time. `store_date` also ignores the `Date` of a 403.

One replica's clock jumps while it runs, and another starts with that clock. It needs libfaketime.
CONTROL=1 makes the clocks 10 minutes wrong, which S3 accepts.
"""

import calendar
import os
import time

import launcher
from _stores import s3_error
from proxy import Proxy
from rig import Rig, op, premise, until, verdict

offset = "+10m" if os.environ.get("CONTROL") else "+20m"


def serve(request, forward):
    signed = calendar.timegm(time.strptime(request.headers["x-amz-date"], "%Y%m%dT%H%M%SZ"))
    return s3_error(403, "RequestTimeTooSkewed") if abs(signed - time.time()) > 900 else forward()


rig = Rig("none", limit=120)
rig.variables |= Proxy(rig, serve).env
rig.init()
rig.compactor("c")
clock = rig.folder / "clock"
clock.write_text("+0")
wrong = launcher.clock_variables(FAKETIME_TIMESTAMP_FILE=str(clock), FAKETIME_CACHE_DURATION="1")
running = rig.replica("running", env=wrong).ready()


def saves(node):
    return node.write(op("incr", "k", "n", by=1))[0] == 200


premise(saves(running), "a write is saved while the clock is right")
clock.write_text(offset)
time.sleep(3)
started = rig.replica("started", env=wrong)
stopped = [it.name for it in (running, started) if not until(lambda it=it: saves(it), 15, 0.5)]
print(running.write(op("incr", "k", "n", by=1)))
print("skew:", running.metric("tidemark_clock_skew_seconds"))
print(started.process.poll(), started.log.read_text().strip().splitlines()[-1][:400])
verdict(stopped, f"with a clock of {offset}, these save no write: {stopped}")
