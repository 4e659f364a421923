"""In a quorum, answers are `stale` while the gatherer can read a log in only one place (D7).

A replica cannot reach the gatherer's bucket, and saves in the two others. The gatherer cannot read
the logs there. CONTROL=1 lets it read them nowhere."""

import time

from _faults import CONTROL, save, settle, start_gatherer
from rig import REGIONS, Rig, call, premise, verdict

rig = Rig(limit=180)
rig.init_quorum()
start_gatherer(rig, "--region=us-east")
writer, reader = rig.replica("writer", "london").ready(60), rig.replica("reader").ready(60)
settle(writer)


def fault(region, client, body=None):
    path = f"/_store/faults/{client}"
    status, _ = call(rig.stores[region].port, "PUT" if body else "DELETE", path, body)
    premise(status in (200, 204), "the store takes the fault")


def fresh_without(key):
    """For how long after its save an answer that is not stale lacks the row."""
    unreadable = REGIONS if CONTROL else REGIONS[1:]
    time.sleep(11)
    fault("us-east", "writer", '{"cut": "drop"}')
    for region in unreadable:
        fault(region, "c", '{"cut": "reset", "only": "reads", "folder": "logs"}')
    save(writer, key)
    saved_at, longest = time.time(), 0
    while (elapsed := time.time() - saved_at) < 10:
        status, answer = reader.get(key)
        if status == 200 and answer["row"]:
            break
        if status == 200 and not answer["stale"]:
            longest = elapsed
        time.sleep(0.05)
    fault("us-east", "writer")
    for region in unreadable:
        fault(region, "c")
    return longest


if (seconds := fresh_without("first")) <= 6:
    seconds = fresh_without("second")
verdict(seconds > 6, f"an answer that was not stale lacked a write {seconds:.1f} s after its save")
