"""`repair` of lost tides keeps an expiry, so the row's next life has no deadline (B8).

A row expires, and a plain write creates it again. The tides of both are lost with their copies.
CONTROL=1 loses the tides only from after the expiry.
"""

import json
import time

from _faults import CONTROL, settle, strong_rows, tides_and_copies
from losing import kill_all, lose, repair, send
from rig import Rig, op, premise, until, verdict


def tide():
    return a.get("before")[1].get("version", {}).get("tide", 0)


def has_expired():
    status, answer = a.get("hold")
    if status == 200 and answer["row"]:
        tides_with_row.append(answer["version"]["tide"])
    return status == 200 and not answer["row"]


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m", "--retire-after=5s")
row = {"table": "t", "key": "hold", "registers": {"old": 1, "_expires": int(time.time()) - 60}}
rig.cli("import", "-", stdin=json.dumps(row), check=True)
compactor = rig.compactor("c")
a = rig.replica("a").ready(60)
settle(a)
tides_with_row = []
has_expired()
compactor.stop()
compactor.command.append("--expire")
compactor.start()
premise(until(has_expired, 60) and tides_with_row, "the row expires")
first = premise(until(tide, 30), "a read") + 1 if CONTROL else tides_with_row[-1] + 1
premise(send(a, op("set", "hold", "new", value=1), seconds=25) == "saved", "the write is saved")
premise("hold" in (strong_rows(a) or ()), "the row is back")
print("before the loss:", a.get("hold")[1].get("row"))
last = premise(until(tide, 30), "a read") + 3
premise(until(lambda: tide() > last + 2, 60), "later tides follow")
kill_all(rig)
lose(rig, *tides_and_copies(rig, first, last))
premise(repair(rig).returncode == 0, "the repair succeeds")

after = rig.cli("export", "--table=t", "--prefix=hold", check=True).stdout
verdict("_expires" in after or "new" not in after, f"after the repair: {after.strip()}")
