"""`revert` sets a counter that did not exist to 0, so the row is not as it was (H5).

No operation removes a counter. CONTROL=1 adds a register instead."""

from _faults import CONTROL, settle, start_gatherer
from launcher import DATABASE_URL
from losing import rows_at, send
from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=240)
rig.init("--history=1h")
start_gatherer(rig)
a = rig.replica("a").ready(60)
settle(a)


def read():
    return premise(until(lambda: rows_at(a), 40), "a strong read")["before"]


then = read()
rig.execute("snapshot", "create", "--bucket", DATABASE_URL, "good", check=True)
change = op("set", "before", "extra", value=5) if CONTROL else op("incr", "before", "extra", by=5)
premise(send(a, change, seconds=20) == "saved", "a new field")
done = rig.cli("revert", "--url", a.url, "--at=good", "--table=t", "--apply")
premise(done.returncode == 0, f"the revert succeeds: {done.stderr}")
now = read()
verdict(now != then, f"the counters were {then['counters']}, and are now {now['counters']}")
