"""A page of `fields` keeps to its limit, although JSON must escape its members (D30).
CONTROL=1 leaves the trigger out."""

import json

from _faults import CONTROL, start_gatherer
from rig import Rig, call, op, premise, until, verdict

rig = Rig("none", limit=120)
rig.init()
start_gatherer(rig)
replica, text = rig.replica("a").ready(60), ("x" if CONTROL else "\x01") * 1020


def write(numbers):
    body = json.dumps({"ops": [op("add", "k", "s", member=f"{n:04}{text}") for n in numbers]})
    premise(until(lambda: call(replica.port, "POST", "/v1/write", body)[0] == 200, 30), "a write")


for first in range(0, 5000, 500):
    write(range(first, first + 500))
path = "/v1/tables/t/fields?key=k&limit=10000&timeout_ms=30000"
status, page = call(replica.port, "GET", path, timeout=40)
premise(status == 200, "a page is read")
verdict(len(page) > 5 << 20, f"the page has {len(page) / (1 << 20):.0f} MiB")
