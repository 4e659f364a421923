"""A replica crashes if its clock goes to before 1970 just after it has checked the clock.

A library then reads the clock itself, and panics (bucket/src/client/clock.rs). The HTTP library
does so only at a thread's first request. To hit that moment, the clock of each of several new
replicas jumps back and forth. CONTROL=1 jumps by only ten years."""

import os
import time

from _faults import CONTROL, ProcessClock, start_gatherer
from losing import in_background
from rig import Rig, call, verdict

rig = Rig("none", limit=240)
rig.init()
start_gatherer(rig)
clock, end = ProcessClock(rig), time.time() + 45
clock.file.write_text("-00y" if CONTROL else "-000y")
file = os.open(clock.file, os.O_WRONLY)


def jump(until):
    while time.time() < until:
        for digit in (b"1", b"0"):
            os.pwrite(file, digit, 1)


while time.time() < end:
    replica = rig.replica(f"r{len(rig.nodes)}", env=clock.env)
    time.sleep(2)  # To ask whether it is ready would be a first request.
    until = time.time() + 2
    join = in_background(lambda until=until: jump(until))
    while time.time() < until:
        call(replica.port, "GET", "/readyz", timeout=0.1)
    join()
    if replica.process.poll() is not None and "panicked" in (log := replica.log.read_text()):
        verdict(True, f"the replica crashed: {log[log.index('panicked') :][:250]!r}")
    replica.kill()
verdict(False, "no replica crashed")
