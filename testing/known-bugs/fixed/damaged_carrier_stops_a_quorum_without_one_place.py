"""A quorum goes on by itself after one damaged object, while one other bucket is down (P9, and
docs/quorum.md, What it survives).

1. The compactor is dead. A replica saves writes in US-East and London, and is killed.
2. US-East damages one object: the last of that log, which is an empty carrier. London is down.
3. A new compactor and a new replica must answer a strong read.

CONTROL=1 damages nothing.
"""

import os
import time

from _quorum import Quorum, say
from rig import op, premise, until, verdict

rig = Quorum("--retire-after=5s", "--snapshot-every=60s", limit=170)
compactor = rig.start("compactor", "first", "us-east")
replica = rig.start("replica", "writer", "us-east").ready(60)
premise(until(compactor.gathers, 30), "the compactor gathers")
time.sleep(2)
compactor.kill()
for _ in range(3):
    premise(replica.write(op("incr", "row", "n", by=1))[0] == 200, "a write is saved")
replica.kill()
time.sleep(1)

last = max(rig.objects("us-east", "logs/"))
premise(last in rig.objects("london", "logs/"), "London has it too")
if not os.environ.get("CONTROL"):
    body = bytearray(rig.object("us-east", "GET", last)[1])
    body[len(body) // 2] ^= 255
    rig.object("us-east", "PUT", last, bytes(body))
rig.fault_at("london", cut="reset")

rig.start("compactor", "second", "us-east")
reader = rig.start("replica", "reader", "us-east")


def is_served():
    return reader.count("row", query="pull=strong") == 3


served = until(is_served, 40)
if not served:
    say("a strong read:", reader.get("row", "pull=strong"))
    rig.fault_at("london")
    say("served once London is back:", bool(until(is_served, 20)))
verdict(not served, f"a strong read is served within 40 s: {bool(served)}")
