"""When a quorum's first region returns, writes in the others still show within a second.

Its compactor once took the gathering back under load, and no tide was cut during that takeover. See
journal/losing-a-region.md. CONTROL=1 leaves the region away."""

import os
import time

from losing import create, in_background
from rig import Rig, until, verdict

rig = Rig("cloud", limit=200)
rig.init_quorum()
first, second = [rig.compactor(f"c-{it}", it, f"--region={it}") for it in ("us-east", "london")]
writer, reader = [rig.replica(region, region) for region in ("london", "sydney")]
writer.ready(60)
reader.ready(60)
rig.store.kill()
first.kill()
until(second.gathers, 20)


def time_to_show(row):
    began = time.time()
    create(writer, row)
    until(lambda: reader.count(row, query="pull=none") == 1, 10, 0.05)
    return time.time() - began


def slowest_in(seconds):
    waits, end = [], time.time() + seconds
    while time.time() < end:
        waits.append(in_background(lambda: time_to_show(os.urandom(8).hex())))
        time.sleep(0.1)
    return max(wait() for wait in waits)


slowest_in(4)
before = slowest_in(4)
if not os.environ.get("CONTROL"):
    rig.store.start()
    first.start()
after = slowest_in(20)
verdict(
    after > max(1, before), f"the slowest write took {before:.2f} s to show, and then {after:.2f}"
)
