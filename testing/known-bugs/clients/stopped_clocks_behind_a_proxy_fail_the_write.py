"""Behind a proxy, a write fails after both of the client's clocks stood still for over `remember`.

The client still believes the time that a replica told it before. CONTROL=1 stops only the
monotonic clock."""

import time

from _clients import WRITE, client_behind_proxy, judge_write
from _faults import CONTROL

PAUSE = 30
db = client_behind_proxy(lambda _, forward: forward(), "--remember=10s")
db.write(WRITE)
time.sleep(PAUSE)
wall, timer = time.time, time.monotonic
time.monotonic = lambda: timer() - PAUSE
if not CONTROL:
    time.time = lambda: wall() - PAUSE
judge_write(db)
