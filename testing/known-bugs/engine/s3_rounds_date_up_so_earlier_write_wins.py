"""Amazon S3 rounds the `Date` of a successful answer up. With every clock right, a write then loses
to one at another replica that had been answered before it was sent. There is no fault.

AWS's guide ("Getting Amazon S3 request IDs for AWS Support") shows an answer that is logged at
21:35:28.572 and has `Date: 21:35:29`. So does github.com/boto/botocore/pull/199 (58.728, and :59).
Public logs of its errors have the date rounded down (39.982, and :39). A proxy does the same here.

Promise D18 (docs/promises.md, Clocks): "right clocks order them exactly", and D9: of concurrent
writes the later wins.

Cause: `Bounds::of_answer` in crates/bucket/src/client/date.rs takes every `Date` as rounded down,
so on S3 the lower bound is up to a second ahead. `StoreClock::correct` then rejects a right wall
clock, and stamps the write with that bound, which is ahead by a different amount at each replica.

CONTROL=1 rounds every date down. ERRORS_TOO=1 rounds those of errors up as well.
"""

import os
import time
from email.utils import formatdate

from proxy import Proxy
from rig import Rig, op, premise, verdict

PAIRS = 30


def as_s3(_, forward):
    sent = time.time()
    answer = forward()
    rounds_up = answer.status < 400 or os.environ.get("ERRORS_TOO")
    second = int((sent + time.time()) / 2) + bool(rounds_up and not os.environ.get("CONTROL"))
    answer.headers["date"] = formatdate(second, usegmt=True)
    return answer


rig = Rig(os.environ.get("LATENCY", "cloud"), limit=120)
rig.init()
rig.variables |= Proxy(rig, as_s3).env
rig.compactor("c")
near, far = rig.replica("near", "us-east"), rig.replica("far", "sydney")
near.ready(), far.ready()
time.sleep(10)

for number in range(PAIRS):
    for replica, value in (near, "earlier"), (far, "later"):
        status, answer = replica.write(op("set", f"k{number}", "state", value=value))
        premise(status == 200, f"a write is saved: {answer}")
    time.sleep(0.1)

rows = [near.get(f"k{number}", "pull=strong") for number in range(PAIRS)]
premise(all(status == 200 for status, _ in rows), "the rows can be read")
wrong = sum(answer["row"]["registers"]["state"] == "earlier" for _, answer in rows)
verdict(wrong, f"the earlier write won in {wrong} of {PAIRS} rows")
