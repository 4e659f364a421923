"""One bucket of a quorum answers nine requests in ten with a 503. An `export` of three rows then
takes about a minute or more, and after the gatherer and a replica have died, no strong read is
answered for about half a minute. With that bucket wholly down, both take a few seconds. [Q6, FM5;
quorum.md: "half working", writes "show within 6 s", a takeover "takes up to 2 s longer"]

Cause: by rule Q2d, any timely answer ends a place's outage (`Records::unheard` in
crates/places/src/quorum/outage.rs). A process that sends many requests gets one every 2.5 s, so the
place is never down. Each absence then waits for its own request to succeed, with a growing pause,
or for `STUCK_AFTER`, 10 s. A takeover, a seal and a command need many absences in a row.

`UNAVAILABLE` is the share of 503s. CONTROL=1 makes it all of them."""

import os
import subprocess
import time

from _quorum import URLS, Quorum, say
from _three import CONTROL, counting
from rig import op, premise, until, verdict

PATIENCE = 40

q = Quorum(limit=175)
gatherer = q.start("compactor", "c1", "us-east")
premise(until(gatherer.gathers, 60), "the compactor gathers")
standby = q.start("compactor", "c2", "london")
replica, dying = q.start("replica", "r", "london"), q.start("replica", "d", "us-east")
premise(dying.ready(60).write(op("incr", "d", "n", by=1))[0] == 200, "a write is saved")
load = counting(replica.ready(60), "k", gap=0.2)
time.sleep(2)
q.fault_at("sydney", unavailable=1.0 if CONTROL else float(os.environ.get("UNAVAILABLE", 0.9)))
time.sleep(4)

gatherer.kill()
dying.kill()
died = time.time()
premise(replica.write(op("incr", "mark", "n", by=1))[0] == 200, "a write is saved")
until(lambda: standby.gathers() or replica.gathers(), PATIENCE)
say(f"the takeover took {time.time() - died:.1f} s")
until(lambda: replica.count("mark", query="pull=strong") == 1, PATIENCE)
strong, began = time.time() - died, time.time()
command = [q.program, "export", "--bucket", URLS]
try:
    done = subprocess.run(
        command, env=q.environment("us-east.export"), capture_output=True, timeout=PATIENCE
    )
    premise(done.returncode == 0, "the export does not fail")
except subprocess.TimeoutExpired:
    say("the export is given up")
export = time.time() - began
load.stop()
verdict(
    strong > 20 or export >= PATIENCE,
    f"strong reads are back after {strong:.0f} s, and the export ran for {export:.0f} s",
)
