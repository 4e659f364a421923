"""A client's clocks gain 10 s while it makes no write, as they do in a day at 120 ppm. Here they
run a quarter too fast for 40 s. Its next write meets a paused replica, the row is deleted 4 s into
the call, and the retry must not bring it back (B8, D26, FM3).

CONTROL=1 leaves the clocks right."""

import os
import subprocess
import sys
import time

from launcher import clock_variables
from rig import Rig, op, premise, until, verdict

PYTHON = """
import sys
from tidemark import Client, RowId, TidemarkError
db, row = Client(sys.argv[1], retry_for=40), RowId("t", "S1")
db.write([row.set("status", "booked")])
print("booked", flush=True)
input()
try:
    db.write([row.incr("scans")])
    print("saved")
except TidemarkError as error:
    print(error.code)
"""

rig = Rig("none", limit=180)
rig.init()
rig.compactor("c")
own, other = rig.replica("own"), rig.replica("other")
own.ready(60), other.ready(60)
clock = clock_variables(FAKETIME="+0 x1" if os.environ.get("CONTROL") else "+0 x1.25")
del clock["FAKETIME_DONT_FAKE_MONOTONIC"]
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
caller = subprocess.Popen([sys.executable, "-c", PYTHON, own.url], env=os.environ | clock, **pipes)
premise(caller.stdout.readline() == "booked\n", "the row is saved")
time.sleep(40)

own.freeze()
print(file=caller.stdin, flush=True)
time.sleep(4)
premise(other.write(op("delete", "S1"))[0] == 200, "the delete is saved")
time.sleep(2)
premise(caller.poll() is None, "the call is still in progress")
own.thaw()
outcome = caller.communicate()[0].strip()
premise(outcome in ("saved", "row_deleted"), f"the call gets a final answer, and not {outcome!r}")

answer = until(lambda: (it := other.get("S1", "pull=strong"))[0] == 200 and it[1], 20)
premise(answer, "a strong read answers")
verdict(answer["row"], f"the write ended as {outcome}, and the row is now {answer['row']}")
