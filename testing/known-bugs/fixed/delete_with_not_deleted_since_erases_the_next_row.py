"""A delete whose only test is `not_deleted_since` erases no row that was deleted and made anew
while it was on its way (X20). It had no guard, and nothing overrules a delete. VARIANT=plain
has no fault. CONTROL=1 adds a second test."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Rig, op, premise, verdict

VARIANT, CONTROL = os.environ.get("VARIANT", "slow"), os.environ.get("CONTROL") == "1"
rig = Rig("standard" if VARIANT == "slow" else "cloud", limit=170)
rig.init()
rig.compactor("compactor")
near, far = rig.replica("near", "us-east"), rig.replica("far", "sydney")
near.ready(60), far.ready(60)
STRONG = "pull=strong&timeout_ms=15000"


def write(replica, key, ops, *tests):
    body = {"ops": ops} | ({"if": list(tests)} if tests else {})
    return replica.api(
        "POST", "/v1/write?timeout_ms=15000", body, 20, {"Idempotency-Key": key} if tests else {}
    )


erased = rounds = 0
for number in range(3 if VARIANT == "slow" else 12):
    row = f"lock{number}"
    here = {"table": "t", "key": row}
    premise(near.write(op("set", row, "owner", value="ann"))[0] == 200, "the row is created")
    status, read = far.get(row, STRONG, timeout=20)
    premise(status == 200 and read["row"], "the far replica has the row")
    time.sleep(0.5)

    tests = [here | {"not_deleted_since": read["version"]["tide"]}]
    tests += [{"table": "t", "key": "never", "exists": False}] * CONTROL
    if VARIANT == "slow":
        rig.fault("far", delay_ms=2500, only="writes")
    releasing = ThreadPoolExecutor().submit(
        write, far, f"release-{row}", [op("delete", row)], *tests
    )
    is_slow = VARIANT == "slow"
    gone = write(near, f"break-{row}", [op("delete", row)], *[here | {"exists": True}] * is_slow)
    anew = write(
        near,
        f"take-{row}",
        [op("set", row, "owner", value="bob")],
        *[here | {"exists": False}] * is_slow,
    )
    was_first = not releasing.done()
    rig.fault("far")
    status, answer = releasing.result()
    if not (gone[0] == anew[0] == 200 and was_first):
        continue
    rounds += 1
    final = near.get(row, STRONG, timeout=20)[1]["row"]
    print(row, status, answer.get("code", "saved"), final)
    erased += not final
    far.ready(20)

premise(rounds, "the row is made anew while the conditional delete is on its way")
verdict(
    erased,
    f"{erased} of {rounds} new rows were erased by a delete of the old one",
)
