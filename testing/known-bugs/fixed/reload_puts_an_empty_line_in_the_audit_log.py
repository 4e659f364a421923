"""A SIGHUP amid writes must put no empty line in the audit log (S17).

That was a race, so the script reloads often. CONTROL=1 sends no signal.
"""

import os
import signal
import threading
import time

from rig import Rig, op, premise, verdict

rig = Rig("none", limit=150)
rig.init()
rig.compactor("c")
log = rig.folder / "audit"
a = rig.replica("a", "us-east", f"--audit-log={log}").ready(60)
stop = threading.Event()


def write(writer):
    while not stop.is_set():
        a.write(*[op("incr", f"shipment-{writer}-{n:030}", "n", by=1) for n in range(300)])


def lines():
    return log.read_bytes().split(b"\n")[:-1]


writers = [threading.Thread(target=write, args=(n,), daemon=True) for n in range(4)]
for writer in writers:
    writer.start()
end, reloads = time.time() + 40, 0
while time.time() < end and b"" not in lines():
    for _ in range(1000):
        if not os.environ.get("CONTROL"):
            a.process.send_signal(signal.SIGHUP)
            reloads += 1
        time.sleep(0.002)
stop.set()
for writer in writers:
    writer.join()
a.stop()
found = lines()
premise(len(found) > 10, "writes are logged")
verdict(b"" in found, f"{found.count(b'')} of {len(found)} lines are empty after {reloads} reloads")
