"""One token sends a write twice, and it counts again, if its first attempt was a replay (K1).

docs/access.md: two requests share keys if "they have the same token". A write is saved with an
old token, and replayed with its replacement, which has equal limits. Then the replacement's
limits are widened, and it sends the write once more. A replay stores no copy under the hash of
its token (`Step::Found` in replica/src/write/keyed/step.rs), so nothing is found. CONTROL=1
leaves out the old token.

CASE=expiry: two customers send the same write under one key. Only the first gets a copy under
the hash of the write (`rows_for_copies`). That expires before the second's receipt, so a repeat
of the second's by an unlimited token counts, where `key_reused` is promised. CONTROL=1 leaves
out the first.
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


def send(replica, token):
    headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": "order-17"}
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
    premise(CONTROL or send(a, OLD) == 200, "the write is saved")
    premise(send(a, NEW) == 200, "the replacement is told that it is saved")
    send(b, NEW)
    expected = 1
status, answer = a.get("k", "pull=strong", headers={"Authorization": f"Bearer {ROOT}"})
premise(status == 200, "a read")
count = answer["row"]["counters"]["n"]
verdict(count != expected, f"{expected} writes counted {count} times")
