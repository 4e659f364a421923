"""`repair` of lost tides keeps a saved keyed delete, and the next tide's write to its row (B2).

CONTROL=1 sends that write to another row.
"""

from _faults import CONTROL, restart_fleet, settle, start_gatherer, strong_rows, tides_and_copies
from losing import kill_all, lose, repair
from rig import Rig, op, premise, until, verdict


def tide():
    return a.get("before")[1].get("version", {}).get("tide", 0)


def run(*command):
    done = rig.execute(*command, f"--url={a.url}")
    premise(done.returncode == 0, f"{command[0]}: {done.stderr}")
    return premise(until(tide, 30), "a read")


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
start_gatherer(rig)
a = rig.replica("a").ready(60)
(file := rig.folder / "stock.csv").write_text("id,n\nstock,5\n")
load = "load", "--format=csv", "--table=t", "--key=id", "--counter=n", file
settle(a)
loaded = run(*load)
run("delete", "t", "--prefix=stock", "--yes")
last = tide() + 6
busy = op("set", "other" if CONTROL else "stock", "v", value=1)
while tide() <= last:
    premise(a.write(op("set", "other", "v", value=1))[0] == 200, "a later tide")
headers = {"Idempotency-Key": "busy"}
status, answer = a.api("POST", "/v1/write?timeout_ms=25000", {"ops": [busy]}, 30, headers)
premise(status == 200, "a later write")
intact = answer["saved"]["seq"]
premise(until(lambda: tide() > intact + 2, 60), "later tides follow")
kill_all(rig)
lose(rig, *tides_and_copies(rig, loaded + 1, intact - 1))
premise(repair(rig).returncode == 0, "the repair succeeds")

new = restart_fleet(rig)[1]
premise(strong_rows(new), "a strong read after the repair")
row = new.get("stock")[1]["row"] or {}
lacks_write = not CONTROL and not row.get("registers")
verdict(row.get("counters") or lacks_write, f"after the repair, the row is {row}")
