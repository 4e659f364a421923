"""In a quorum, a watch that resumes after 20 s reads its old tides from the other places while its
replica's own place is 2 s slow (Q1, Q3).

DELAY is the place's delay in ms. CONTROL=1 cuts the place off."""

import os
import re
import socket
import time

from _faults import CONTROL, save
from _quorum import Quorum
from rig import premise, until, verdict

DELAY = int(os.environ.get("DELAY", "2000"))


def watch_until(node, pattern, seconds, last_id=None):
    """The first match in a watch's stream, or None."""
    resume = f"Last-Event-ID: {last_id}\r\n" if last_id else ""
    request = f"GET /v1/tables/t/watch HTTP/1.1\r\nHost: 127.0.0.1\r\n{resume}\r\n"
    text, end = "", time.time() + seconds
    with socket.create_connection(("127.0.0.1", node.port), 30) as stream:
        stream.sendall(request.encode())
        while time.time() < end and (more := stream.recv(1 << 20)):
            text += more.decode()
            premise(text.startswith("HTTP/1.1 200"), "the watch begins")
            if found := re.search(pattern, text):
                return found


rig = Quorum("--snapshot-every=2s", latency="none")
premise(until(rig.start("compactor", "c", "us-east").gathers, 60), "the compactor gathers")
a = rig.start("replica", "a", "us-east").ready(60)
last_id = premise(watch_until(a, r"id: ?(\S+)\n", 20), "the watch gives an id")[1]
end = time.time() + 15
while time.time() < end:
    save(a, "old")
time.sleep(4)
b = rig.start("replica", "b", "london", "--hold=all").ready(60)
if CONTROL:
    rig.fault_at("london", cut="drop")
else:
    rig.fault_at("london", delay_ms=DELAY)
time.sleep(4)
save(a, "new")
premise(until(lambda: b.count("new") == 1, 20), "the replica goes around its place")
began = time.time()
found = watch_until(b, '"key":"new"', 25, last_id)
took = time.time() - began
verdict(took > 12, f"the resumed watch {'had' if found else 'lacked'} the write after {took:.1f} s")
