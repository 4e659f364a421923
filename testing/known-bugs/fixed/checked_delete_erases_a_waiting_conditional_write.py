"""A delete with `unchanged_since` erases no write with `not_deleted_since` at the same replica.

The write waits for its session token while the delete arrives. CONTROL=1 sends the write without
its condition."""

import time
from concurrent.futures import ThreadPoolExecutor

from _faults import CONTROL, start_gatherer
from rig import Rig, op, premise, verdict

rig = Rig(limit=120)
rig.init()
start_gatherer(rig)
near, far = rig.replica("near").ready(60), rig.replica("far", "sydney").ready(60)


def write(change, test, tide, headers=None):
    conditions = {"if": [{"table": "t", "key": change["key"], test: tide}]} if test else {}
    return far.api("POST", "/v1/write", {"ops": [change], **conditions}, headers=headers)[0]


def is_erased(key):
    """None if the delete was not judged, or neither it nor the write was saved."""
    far.write(op("set", key, "old", value=1))
    read, other = far.get(key, "pull=strong"), near.write(op("incr", "other", "n", by=1))
    if (read[0], other[0]) != (200, 200):
        return None
    tide, session = read[1]["version"]["tide"], {"Tidemark-Session": other[1]["session"]}
    with ThreadPoolExecutor() as pool:
        test = None if CONTROL else "not_deleted_since"
        written = pool.submit(write, op("set", key, "new", value=1), test, tide, session)
        time.sleep(0.1)
        deleted = write(op("delete", key), "unchanged_since", tide)
    status, answer = far.get(key, "pull=strong")
    if deleted not in (200, 409) or status != 200 or 200 not in (deleted, written.result()):
        return None
    return written.result() == 200 and answer["row"] is None


found = [it for n in range(5) if (it := is_erased(f"row{n}")) is not None]
premise(found, "a delete is judged")
verdict(any(found), f"{sum(found)} of {len(found)} deletes erased a saved write")
