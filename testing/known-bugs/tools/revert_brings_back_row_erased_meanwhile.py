"""A row that is erased and written to again while `revert --apply` runs gets its erased fields
back.

A bad deploy has changed 20,000 rows, and the operator reverts them while the database is in use,
without `--undelete`. Once the command has printed its first line, an application deletes a row at
the end of the table, and then a scanner increments a counter there. Both writes are saved and
visible long before the revert's scan reaches the row. The revert takes the row for merely changed,
and writes the erased name and address back. No fault is needed.

Promises H5, H9 and B8. docs/history.md: "A row that was deleted stays deleted ... A row that was
deleted and then written to again is left alone too, if the tides since that version are still
kept."

Cause: `Args::run` in crates/tidemark/src/commands/history/revert.rs computes `deleted_since` once,
before the scan. The scan, and each re-read in `put_back` (crates/bulk/src/revert/mod.rs), is of a
later version, whose deletes that set lacks.

CONTROL=1 erases the row and writes to it just before the command starts.
"""

import os
import subprocess
import threading

from launcher import DATABASE_URL
from rig import BIN, Rig, op, premise, verdict

ROWS = 20_000
rig = Rig("standard", limit=180)
rig.init("--history=1h")
rig.compactor("c")
replica = rig.replica("a").ready()


def write(*ops):
    premise(replica.write(*ops)[0] == 200, "a write is saved")


def set_all(value):
    for first in range(0, ROWS, 1000):
        write(*(op("set", f"S{n:06}", "status", value=value) for n in range(first, first + 1000)))


def erase():
    write(op("delete", "Z"))
    write(op("incr", "Z", "scans", by=1))
    row = replica.get("Z", "pull=strong")[1]["row"]
    premise(row["registers"] == {}, "the fields are erased")


set_all("booked")
write(op("set", "Z", "name", value="Ann Lee"), op("set", "Z", "address", value="1 High St"))
rig.execute("snapshot", "create", "--bucket", DATABASE_URL, "before", check=True)
set_all("lost")

if os.environ.get("CONTROL"):
    erase()
command = [BIN, "revert", "--bucket", DATABASE_URL, "--url", replica.url]
command += ["--at=before", "--table=t", "--apply"]
pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
revert = subprocess.Popen(command, env=rig.environment(), **pipes)
try:
    lines = [revert.stdout.readline()]
    reader = threading.Thread(target=lambda: lines.extend(revert.stdout), daemon=True)
    reader.start()
    if not os.environ.get("CONTROL"):
        erase()
        print(f"the row was erased when the revert had printed {len(lines)} of {ROWS} lines")
        premise(len(lines) < ROWS - 2000, "the scan has not reached the row")
    code = revert.wait(120)
    reader.join(10)
finally:
    revert.kill()
print(
    f"revert exits with {code}:", *(it.strip() for it in lines if '"key":"S' not in it), sep="\n  "
)
row = replica.get("Z", "pull=strong")[1]["row"]
print("the row:", row)
back = sorted(row["registers"]) if row else []
verdict(bool(back), f"erased fields that are back without --undelete: {len(back)} of 2")
