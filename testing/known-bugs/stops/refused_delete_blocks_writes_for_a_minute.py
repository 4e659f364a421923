"""K6, X21, X22: a write with `if_exists` waits only for a checked delete of its row, which a dead
replica delays by about 4 s. Here the delete has long been refused, and every write with `if_exists`
to its rows still times out, at every replica, until an unrelated dead replica is retired
(`retire-after`, 60 s).

The delete names two rows, and is refused because the first is written meanwhile, as happens to
`delete --prefix`. The intent of the second row is left open. A third replica is killed while it has
a write of its own waiting, to another row.

Cause: `wait_for_deletes` (crates/replica/src/write/intents.rs) waits until the *tidemark* has
passed the intent, and the tidemark is the lowest `oldest_seen` of all logs. But `awaits_floors`
names to the gatherer only the logs whose *floor* is below the intent. The dead replica had answered
the intent, so its floor is high enough, while its waiting write kept its `oldest_seen` low. Nobody
has it sealed. So `fixed/abandoned_intent_blocks_writes_beside_a_dead_replica.py` is only partly
fixed.

Variants:
- VARIANT=kill (default): as above. It fails if no write is saved for 15 s.
- VARIANT=idle: no fault at all. The third replica finishes its write and is then idle, and nobody
asks it for a segment. The write with `if_exists` times out, and is saved only after that replica's
next idle push, 10 s later. It fails on any timeout. Control: CONTROL=1 gives the third replica no
waiting write. It is killed all the same, and the first write is saved."""

import os
import time

from losing import in_background
from rig import Rig, op, premise, verdict

VARIANT, CONTROL = os.environ.get("VARIANT", "kill"), os.environ.get("CONTROL") == "1"
PATIENCE = 15 if VARIANT == "kill" else 5

rig = Rig(limit=175)
rig.init()
rig.compactor("compactor")
near, other, third = (rig.replica(it, "us-east") for it in ("near", "other", "third"))
for it in (near, other, third):
    it.ready(60)


def attempt(number):
    """The seconds until a write is saved and its failures, or None if the delete was not
    refused."""
    busy, quiet = f"busy{number}", f"quiet{number}"
    premise(near.write(*(op("set", it, "old", value=1) for it in (busy, quiet)))[0] == 200, "rows")
    status, read = near.get(busy, "pull=strong&timeout_ms=20000", timeout=25)
    premise(status == 200, "the rows are read")
    if not CONTROL:
        # A client has failed over from `other`, so its write waits for about 3 s at `third`.
        hints = other.api("GET", "/readyz")[1]
        key = {"Idempotency-Key": f"tidemark:{round(hints['clock'])}.k{number}@{hints['home']}"}
        body = {"ops": [op("incr", "unrelated", "n", by=1)]}
        in_background(lambda: third.api("POST", "/v1/write", body, 10, key))
    time.sleep(0.2)

    tide = read["version"]["tide"]
    unchanged = [{"table": "t", "key": it, "unchanged_since": tide} for it in (busy, quiet)]
    body = {"if": unchanged, "ops": [op("delete", busy), op("delete", quiet)]}
    deleting = in_background(lambda: near.api("POST", "/v1/write", body))
    time.sleep(0.05)
    other.write(op("set", busy, "new", value=1))
    if deleting()[1].get("code") != "condition_failed":
        return None
    if VARIANT == "kill":
        third.kill()

    began, failures = time.time(), []
    update = {"ops": [op("set", quiet, "new", value=1)], "if_exists": True}
    while time.time() < began + 75:
        status, answer = (near, other)[len(failures) % 2].api("POST", "/v1/write", update)
        if status == 200:
            break
        failures.append(answer["code"])
    return time.time() - began, failures


results = []
for number in range(3):
    if result := attempt(number):
        results.append(result)
        if result[0] > PATIENCE or VARIANT == "kill":
            break
premise(results, "a delete is refused")
took, failures = max(results)
verdict(
    took > PATIENCE,
    f"after the delete was refused, the row took no write with if_exists for {took:.0f} s: "
    f"{len(failures)} failures {sorted(set(failures))}",
)
