"""A cut-off replica fails every query of an index, if its last write changed much of it (I1, P3).

One small write sets `status` in 400 rows that also have an indexed text of 60 kB. `pin` in
`replica/src/read/query.rs` then waited for a tide, even while none could come, and answered
`overloaded`. Scans still give stale answers. CONTROL=1 changes only 40 rows.
"""

from _faults import CONTROL, start_gatherer
from rig import Rig, op, premise, until, verdict

KEYS = [f"{n:03}" for n in range(400)]
CHANGED = KEYS[:40] if CONTROL else KEYS

rig = Rig(limit=180)
rig.init()
start_gatherer(rig)
replica = rig.replica("a", "us-east", "--hold=all", "--index=t.i=status,text").ready(60)


def save(ops):
    premise(until(lambda: replica.write(*ops)[0] == 200, 30), "a write is saved")


def count(status, pull):
    query = {"table": "t", "index": "i", "equals": [status], "count": True}
    answer = replica.api("POST", f"/v1/query?pull={pull}", query)[1]
    return answer.get("count", answer.get("code"))


for first in range(0, len(KEYS), 50):
    save([op("set", key, "text", value=key + "x" * 60_000) for key in KEYS[first : first + 50]])
save([op("set", key, "status", value="open") for key in KEYS])
premise(until(lambda: count("open", "strong") == len(KEYS), 60), "the index has every row")

# This makes sure that the cut comes before the write's tide.
rig.fault("a", cut="drop", only="reads")
save([op("set", key, "status", value="done") for key in CHANGED])
rig.fault("a", cut="drop")
scan = "/v1/tables/t/rows?limit=1"
premise(until(lambda: replica.api("GET", scan)[1].get("stale"), 20), "a scan is answered")
answers = [count("done", pull) for pull in ("recent", "none")]
verdict("overloaded" in answers, f"{len(CHANGED)} rows are done, and the counts are {answers}")
