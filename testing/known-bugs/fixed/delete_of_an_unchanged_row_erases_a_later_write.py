"""No kind of write is saved and then erased by its own replica's delete with `unchanged_since`.

The write must not bring back a row that was deleted after it arrived, either.
"""

import json
import time
from http.client import HTTPConnection

from _deletes import send_until_stamped
from proxy import Proxy
from rig import Rig, op, premise, verdict

rig = Rig("none", limit=120)
rig.init()
rig.compactor("c").ready()
via = Proxy(rig)
replica = rig.replica("a", env=via.env).ready()
rows = ["plain", "keyed", "strong", "if_exists", "batch", "late"]


def send(ops, query="", headers=None, **body):
    """Returns a function that waits for the status."""
    connection = HTTPConnection("127.0.0.1", replica.port, timeout=30)
    path = f"/v1/write?timeout_ms=20000{query}"
    connection.request("POST", path, json.dumps({"ops": ops, **body}), headers or {})
    return lambda: connection.getresponse().status


def let_arrive():
    replica.get("other")
    time.sleep(0.2)


def sets(*keys):
    return [op("set", key, "new", value=1) for key in keys]


old = [op("set", key, "old", value=1) for key in [*rows, "other", "erased"]]
premise(send(old)() == 200, "the rows are saved")
tide = replica.get("plain", "pull=strong")[1]["version"]["tide"]
unchanged = {"if": [{"table": "t", "key": key, "unchanged_since": tide} for key in rows]}
delete = {"ops": [op("delete", key) for key in rows], **unchanged}
release, deleted = send_until_stamped(via, replica, delete)
rig.fault("c", delay_ms=400)
release()
let_arrive()
calls = {
    "plain": send(sets("plain")),
    "keyed": send(sets("keyed"), headers={"Idempotency-Key": "k"}),
    "strong": send(sets("strong"), "&pull=strong"),
    "if_exists": send(sets("if_exists"), if_exists=True),
    "batch": send(sets("batch", "other")),
}
late = send(sets("late", "erased"))
let_arrive()
premise(send([op("delete", "erased")])() == 200, "a plain delete is saved")
premise(deleted() == 200, "the conditional delete is saved")
rig.fault("c")


def has_new(key):
    row = replica.get(key, "pull=strong")[1]["row"]
    return bool(row) and "new" in row["registers"]


late()
found = {key: (call(), has_new(key)) for key, call in calls.items()}
expected = dict.fromkeys(calls, (200, True)) | {"if_exists": (409, False)}
verdict(found != expected or has_new("erased"), f"{found}; brought back: {has_new('erased')}")
