"""`status` and the console called a bucket healthy that answers reads, and denies or drops writes.

Each must name that bucket, and no other. Neither may hang, also beside a bucket that is silent.
"""

import json
import time

from rig import Rig, call, op, premise, until, verdict

FAULTS = {
    "denies writes": {"denied": 1, "only": "writes"},
    "drops writes": {"cut": "drop", "only": "writes"},
    "is silent": {"cut": "drop"},
}
wrong = []


def failing(report):
    return [place["name"] for place in report["places"] if place["error"]]


def expect(what, look, names):
    def is_right():
        began = time.monotonic()
        found = failing(look())
        if time.monotonic() - began > 20:
            wrong.append(f"{what} took {time.monotonic() - began:.0f} s")
        return found == names

    if not until(is_right, 40, 1):
        wrong.append(f"{what} names {failing(look())}")


def try_faults(rig, store, name, views):
    for fault, body in FAULTS.items():
        premise(
            call(store.port, "PUT", "/_store/faults/all", json.dumps(body))[0] < 300,
            "the store takes a fault",
        )
        for view, look in views.items():
            expect(f"while a bucket {fault}, {view}", look, [name])
        call(store.port, "DELETE", "/_store/faults/all")
        for view, look in views.items():
            expect(f"after a bucket {fault}, {view}", look, [])


def console_of(rig):
    rig.compactor("c")
    replica = rig.replica("a").ready()
    premise(replica.write(op("set", "k", "v", value=1))[0] == 200, "a write is saved")
    return lambda: replica.api("GET", "/v1/overview")[1]


quorum = Rig("none")
quorum.init_quorum()
try_faults(
    quorum,
    quorum.stores["sydney"],
    "sydney",
    {"the console": console_of(quorum), "status": quorum.status},
)
quorum.stop()

single = Rig("none")
single.init()
try_faults(single, single.store, "", {"the console of one bucket": console_of(single)})
verdict(wrong, f"wrong: {wrong}")
