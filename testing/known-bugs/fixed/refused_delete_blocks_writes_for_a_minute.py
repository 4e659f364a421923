"""A refused checked delete holds up no write with `if_exists`, although an unrelated replica has
died with a write waiting (K6, X21). The intent lasted until the tidemark had passed it.
VARIANT=idle kills nothing. CONTROL=1 gives that replica no waiting write."""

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
    """The seconds until a write is saved and its failures, or None if the delete is saved."""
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
