"""One damaged segment mends itself, since the next one carries its writes (O5, B9, B10).

A replica saves small writes and one of 1 MB while the logs are briefly unreadable. The segment
before a large one is damaged. The gatherer then never reads that log again, and does not give way.

`ReaderTask::on_damaged` awaits `read_carried` without polling its tail. The tail has begun to
download the carrier, so `get_versioned` waits in `SharedBodies::wait_for`, with no timeout, for a
download that nobody drives.

CONTROL=1 damages nothing."""

import os
import time
from itertools import pairwise

from _faults import CONTROL, segments, settle, start_gatherer
from losing import in_background, rows_at
from rig import Rig, op, premise, until, verdict

rig = Rig("cloud", limit=200)
rig.init()
start_gatherer(rig)
rig.compactor("standby")
writer, reader = rig.replica("writer").ready(60), rig.replica("reader").ready(60)
settle(writer)


def save(key, values=0):
    padding = [op("set", "pad", f"f{n}", value=os.urandom(25000).hex()) for n in range(values)]
    return writer.write(op("incr", key, "n", by=1), *padding)[0] == 200


def damage_a_segment_before_a_large_one():
    rig.fault("all", cut="reset", only="reads", folder="logs")
    earlier = segments(rig)
    small = [in_background(lambda: all(save("small") for _ in range(4))) for _ in range(6)]
    time.sleep(0.15)
    premise(save("large", 40) and all(it() for it in small), "the writes are saved")
    sizes = {key: size for key, size in rig.listing("logs").items() if key not in earlier}
    victim, _ = max(pairwise(sizes), key=lambda it: sizes[it[1]] - sizes[it[0]])
    if not CONTROL:
        body = bytearray(rig.s3("GET", victim)[1])
        body[len(body) // 2] ^= 1
        premise(rig.s3("PUT", victim, bytes(body))[0] == 200, "the segment is damaged")
    rig.fault("all")


for attempt in range(1, 9):
    damage_a_segment_before_a_large_one()
    premise(save("afterwards"), "a later write is saved")
    if not until(lambda n=attempt: reader.count("afterwards") == n, 20):
        strong = "fails" if rows_at(reader) is None else "is answered"
        verdict(True, f"round {attempt}: a later write does not show, and a strong read {strong}")
    time.sleep(1)
verdict(False, "every write has shown")
