"""A dead replica holds up no strong delete for long. A dead replica's intent holds up no write with
`if_exists` for long, also at a replica that has started since. A paused one's delete then fails."""

import time

from _faults import start_gatherer
from losing import in_background
from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=120)
rig.init("--snapshot-every=1s")
start_gatherer(rig)
deleter, silent, other = (rig.replica(name).ready(60) for name in ("deleter", "silent", "other"))
premise(
    deleter.write(op("set", "a", "old", value=1), op("set", "b", "old", value=1))[0] == 200, "rows"
)
tide = deleter.get("a", "pull=strong")[1]["version"]["tide"]


def delete(key):
    body = {"if": [{"table": "t", "key": key, "unchanged_since": tide}], "ops": [op("delete", key)]}
    return deleter.api("POST", "/v1/write?pull=strong&timeout_ms=25000", body, 60)[0]


def update(replica, timeout_ms):
    body = {"ops": [op("set", "b", "new", value=1)], "if_exists": True}
    return replica.api("POST", f"/v1/write?timeout_ms={timeout_ms}", body, 30)[0]


silent.freeze()
has_deleted = delete("a") == 200

# The next delete waits for `other`, and its replica is paused meanwhile.
other.freeze()
deleting = in_background(lambda: delete("b"))
time.sleep(1)
deleter.freeze()
other.thaw()
time.sleep(2.5)
late = rig.replica("late").ready(60)
is_held_up = update(late, 500) == 504
is_saved = until(lambda: update(late, 5000) == 200, 20)
deleter.thaw()
status, row = deleting(), late.get("b", "pull=strong")[1]["row"]
is_whole = row and row["registers"] == {"old": 1, "new": 1}
verdict(
    not (has_deleted and is_held_up and is_saved and is_whole) or status == 200,
    f"{has_deleted=}, {is_held_up=}, {is_saved=}; the second delete got {status}, and left {row}",
)
