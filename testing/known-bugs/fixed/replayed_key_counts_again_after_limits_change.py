"""A key survives a change of its token, and then of that token's limits (K1).

A write is saved with an old token, and replayed with its replacement, which has equal limits. Then
the replacement's limits are widened, and it sends the write once more. CONTROL=1 leaves out the
old token.

CASE=expiry: two customers send the same write under one key. A repeat of the second's by an
unlimited token is refused, also once the first's receipt has expired. CONTROL=1 leaves out the
first.
"""

import os
import time

from _faults import CONTROL
from rig import Rig, op, premise, verdict

OLD, NEW, OTHER, ROOT = (digit * 32 for digit in "1234")
REMEMBER = 60
rig = Rig("none", limit=240)
rig.init(f"--remember={REMEMBER}s")
rig.compactor("c")
narrow, wide = rig.folder / "narrow", rig.folder / "wide"
narrow.write_text(
    f"write {OLD} table=t\nwrite {NEW} table=t\nwrite {OTHER} table=t,v\nwrite {ROOT}\n"
)
wide.write_text(f"write {NEW} table=t,u\n")
a = rig.replica("a", "us-east", f"--token-file={narrow}").ready()
b = rig.replica("b", "us-east", f"--token-file={wide}").ready()


def send(replica, token, key="order-17"):
    headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": key}
    body = {"ops": [op("incr", "k", "n", by=1)]}
    status, answer = replica.api("POST", "/v1/write?timeout_ms=25000", body, 30, headers)
    print(token[0], status, answer.get("code"), "replayed:", answer.get("replayed"))
    return status


if os.environ.get("CASE") == "expiry":
    premise(CONTROL or send(a, OTHER) == 200, "the first customer's write is saved")
    time.sleep(REMEMBER + 30)
    premise(send(a, NEW) == 200, "the second customer's write is saved")
    time.sleep(REMEMBER - 10)
    send(a, ROOT)
    expected = 1 if CONTROL else 2
else:
    forms = "plain", "tidemark:{}.dated", "tidemark:{}.x@" + str(a.api("GET", "/readyz")[1]["home"])
    for form in forms:
        key = form.format(int(time.time()))
        premise(CONTROL or send(a, OLD, key) == 200, "the write is saved")
        premise(send(a, NEW, key) == 200, "the replacement is told that it is saved")
        send(b, NEW, key)
    expected = len(forms)
status, answer = a.get("k", "pull=strong", headers={"Authorization": f"Bearer {ROOT}"})
premise(status == 200, "a read")
count = answer["row"]["counters"]["n"]
verdict(count != expected, f"{expected} writes counted {count} times")
