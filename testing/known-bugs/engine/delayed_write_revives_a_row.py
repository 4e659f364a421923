"""A write that the network delays brings back a row that was deleted after it was sent (B8).

A proxy holds the request until the delete is saved, and a write is new when it arrives. CONTROL=1
holds the answer instead."""

import json
import threading

from _faults import CONTROL, settle, start_gatherer, strong_rows
from losing import in_background, send
from proxy import Proxy
from rig import Rig, call, op, premise, verdict

rig = Rig("none", limit=240)
rig.init()
start_gatherer(rig)
a = rig.replica("a").ready(60)
settle(a)
is_held, is_deleted = threading.Event(), threading.Event()


def hold(_, forward):
    answer = forward() if CONTROL else None
    is_held.set()
    is_deleted.wait(40)
    return answer or forward()


link = Proxy(rig, hold)
link.store_port = a.port
body = json.dumps({"ops": [op("incr", "before", "n", by=1)]})
writing = in_background(lambda: call(link.server_port, "POST", "/v1/write", body, timeout=50))
premise(is_held.wait(30), "the write is on its way")
premise(send(a, op("delete", "before"), seconds=20) == "saved", "the row is deleted")
is_deleted.set()
status, shown = writing()[0], strong_rows(a)
premise(shown is not None, "a strong read")
verdict(shown, f"the write got {status}; the deleted row is back: {bool(shown)}")
