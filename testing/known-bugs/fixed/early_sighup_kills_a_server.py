"""A SIGHUP killed a replica or a compactor that had not yet set up its threads.

No program can catch a signal before it runs. So this waits until the server has blocked or caught
SIGHUP, started a thread, or opened its poller, whichever comes first.
"""

import os
import re
import signal
from contextlib import suppress
from pathlib import Path

from rig import Rig, call, premise, until, verdict

rig = Rig("none", limit=120)
rig.init()


def has_begun(process):
    status = (process / "status").read_text()
    masks = re.findall(r"Sig(?:Blk|Cgt):\s*(\w+)", status)
    with suppress(OSError):
        if any("eventpoll" in os.readlink(file) for file in (process / "fd").iterdir()):
            return True
    return any(int(mask, 16) & 1 for mask in masks) or "Threads:\t1\n" not in status


def is_killed(node):
    while not has_begun(Path(f"/proc/{node.process.pid}")):
        pass
    node.process.send_signal(signal.SIGHUP)

    def is_decided():
        return node.process.poll() is not None or call(node.port, "GET", "/healthz")[0] == 200

    premise(until(is_decided, 30), "the server starts or ends")
    return node.process.poll() is not None


starts = [rig.replica, rig.compactor] * 3
killed = [is_killed(start(f"n{n}", "us-east", "--threads=16")) for n, start in enumerate(starts)]
verdict(any(killed), f"{sum(killed)} of {len(killed)} servers were killed")
