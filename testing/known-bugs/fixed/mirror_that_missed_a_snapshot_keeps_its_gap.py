"""A forced promotion lacks all writes since a short outage of the mirror, although that has been
healthy, and has taken every tide, for the 30 s since. places.md promises "the last second". [M5]

The mirror is out for about 5 s, in which the home gets a snapshot. The compactor dies, and a
replica gathers. There is no bound until a compactor holds an epoch again.

Cause: `Shared::missed_by` (log/src/tide_writer.rs) takes `folded` from the HOME's manifest. The
mirror's is older, so the tides between the two are never asked for, and `proven_tides` stops there.
Control: CONTROL=1 has the same outage and death, but just after a snapshot.
"""

import json
import time

from _places import HOME, LONDON, Places
from _setups import CONTROL
from rig import call, op, premise, verdict

rig = Places(limit=170)
rig.init()
saved = {}


def write_for(seconds):
    end = time.time() + seconds
    while time.time() < end:
        key = f"row-{len(saved):04}"
        if replica.write(op("set", key, "v", value=1))[0] == 200:
            saved[key] = time.time()
        time.sleep(0.1)


def generation():
    return compactor.api("GET", "/v1/status")[1].get("generation")


def write_until_a_snapshot():
    before = generation()
    while generation() == before:
        write_for(0.2)


rig.must("places", "set", HOME, LONDON)
compactor = rig.compactor("c")
replica = rig.replica("r", "us-east").ready(60)
write_for(3)
write_until_a_snapshot()
write_for(2 if CONTROL else 7)
london, before = rig.stores["london"].port, generation()
call(london, "PUT", "/_store/faults/all", '{"cut": "reset"}')
if CONTROL:
    write_for(3)
else:
    write_until_a_snapshot()
write_for(1.5)
premise((generation() == before) == CONTROL, "the snapshot comes when it should")
compactor.kill()
call(london, "DELETE", "/_store/faults/all")
write_for(30)
rig.store.kill()
ended = time.time()
time.sleep(1)
replica.kill()
rig.must("places", "promote", LONDON, "--accept-loss", "--began-empty")
rows = rig.execute("export", "--bucket", LONDON, check=True).stdout.splitlines()
lost = set(saved) - {json.loads(it)["key"] for it in rows}
age = max((ended - saved[it] for it in lost), default=0)
verdict(age > 3, f"{len(lost)} of {len(saved)} saved writes are lost, the oldest {age:.1f} s old")
