"""A forced promotion lacks many seconds of saved writes, although the mirror is healthy (M5).

places.md: a mirror "may lack the last second's writes". `proven_tides` in
admin/src/places/promote/forced.rs stops at the first gap in the mirror's tides, and only the
gatherer that has failed to send a tide knows of a gap (log/src/tide_writer/missed.rs). Nothing else
fills one before the mirror has the next snapshot, and only a compactor gives it that. The command
does say up to when the mirror is complete. CASE chooses the trigger:

- `policies`: the compactor is dead, and a replica gathers under the shipped policies.
`mirror-replica.json` and `reader.json` allow no PUT in `tides/`, so the mirror gets no tide at all.
All that was saved since the compactor's death is lost, without bound. Run it from the project's
root.
- `killed` (the default): the compactor is killed while its last tide is on the way to the mirror
(the link takes 0.3 s). A replica takes over and sends every later tide, but all of those lie behind
the gap.

CONTROL=1 leaves the trigger out: no policies, or a compactor that is killed while idle."""

import fnmatch
import json
import os
import threading
import time
from pathlib import Path
from types import SimpleNamespace

from _places import HOME, LONDON, Places
from _setups import CONTROL
from proxy import Answer, Proxy
from rig import op, premise, verdict

CASE = os.environ.get("CASE", "killed")
POLICY = Path(os.environ.get("POLICIES", "deploy/policies")) / "mirror-replica.json"
rig = Places(limit=170)
rig.init()
london = SimpleNamespace(store_port=rig.stores["london"].port)
saved, dead = {}, threading.Event()


def through(rule):
    url = Proxy(london, rule).env["AWS_ENDPOINT_URL"]
    return {"TIDEMARK_PLACE_LONDON_AWS_ENDPOINT_URL": url}


def by_policy(r, forward):
    arn = "arn:aws:s3:::BUCKET/PREFIX/" + r.path.removeprefix("/london/db/")
    rules = json.loads(POLICY.read_text())["Statement"]
    allowed = [name for it in rules if "s3:PutObject" in it["Action"] for name in it["Resource"]]
    if r.method != "PUT" or any(fnmatch.fnmatchcase(arn, it) for it in allowed):
        return forward()
    return Answer(403, {}, b"<Error><Code>AccessDenied</Code></Error>")


def far_away(r, forward):
    """A dead sender's upload does not arrive whole."""
    time.sleep(0.3 * (r.method == "PUT"))
    return None if dead.is_set() else forward()


def write_for(seconds):
    end = time.time() + seconds
    while time.time() < end:
        key = f"row-{len(saved):04}"
        if replica.write(op("set", key, "v", value=1))[0] == 200:
            saved[key] = time.time()
        time.sleep(0.1)


rig.must("places", "set", HOME, LONDON)
is_far, has_policy = (it == CASE and not CONTROL for it in ("killed", "policies"))
compactor = rig.compactor("c", env=through(far_away) if is_far else None)
replica = rig.replica("r", "london", env=through(by_policy) if has_policy else None).ready(60)
write_for(14)
if is_far:
    dead.set()
else:
    time.sleep(2)
compactor.kill()
write_for(30)
rig.store.kill()
ended = time.time()
time.sleep(1)
compactor.kill(), replica.kill()
rig.must("places", "promote", LONDON, "--accept-loss", "--began-empty")
rows = rig.execute("export", "--bucket", LONDON, check=True).stdout.splitlines()
lost = set(saved) - {json.loads(it)["key"] for it in rows}
premise(len(saved) > 100, "writes are saved")
age = max((ended - saved[it] for it in lost), default=0)
verdict(
    age > 3,
    f"{len(lost)} of {len(saved)} saved writes are lost, the oldest {age:.1f} s before the home",
)
