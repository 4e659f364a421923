"""`revert --apply` has live rows deleted, and reports "deleted 0".

Twenty loads are held, each with a deadline. A snapshot is made. Before the deadline, ten holds are
extended by a day, and ten are confirmed, which unsets `_expires`. A bad deploy then spoils a
field. `revert --apply`, with neither --delete-new nor --undelete, puts back the old `_expires` too,
which has passed. It says "Reverted 20 rows, created 0 again, and deleted 0", with no warning, and
seconds later the reaper deletes all twenty, although each existed both then and now. A second
revert with --undelete says that it has created them again, and they go once more. No fault is
needed. docs/history.md warns of overdue rows for `restore` only.

Promises H9 and U3 (only --delete-new deletes rows), and the README's "An extension that was made
before the deadline always holds". A revert that refuses, or leaves such a deadline alone, passes.

Cause: `Difference::of_fields` in crates/bulk/src/revert/difference.rs treats `_expires` as any
other register, and nothing compares it with the time.

CONTROL=1 gives the holds a first deadline that has not passed at the revert.
"""

import os
import time

from launcher import DATABASE_URL
from rig import Rig, op, premise, until, verdict

HOLD_S = 3600 if os.environ.get("CONTROL") else 8
KEYS = [f"L{n:02}" for n in range(20)]
rig = Rig("none", limit=200)
rig.init()
rig.compactor("c", "us-east", "--expire")
replica = rig.replica("a").ready()


def save(ops):
    premise(replica.write(*ops)[0] == 200, "a write is saved")


def live():
    status, page = replica.api("GET", "/v1/tables/t/rows?pull=strong")
    premise(status == 200, "a scan is answered")
    return len(page["rows"])


def revert(*flags):
    done = rig.cli("revert", "--url", replica.url, "--at=before", "--table=t", "--apply", *flags)
    print(f"revert {' '.join(flags)}: exit {done.returncode}: {done.stderr.strip()}")


began = time.time()
save([op("set", key, "rate", value=900) for key in KEYS])
save([op("expire", key, after_s=HOLD_S) for key in KEYS])
rig.execute("snapshot", "create", "--bucket", DATABASE_URL, "before", check=True)
save([op("expire", key, after_s=86400) for key in KEYS[:10]])
save([op("unset", key, "_expires") for key in KEYS[10:]])
premise(time.time() - began < HOLD_S - 1, "the holds are extended before their deadline")
save([op("set", key, "rate", value=0) for key in KEYS])
time.sleep(max(0, began + 12 - time.time()))
premise(live() == len(KEYS), "every row is alive before the revert")

revert()
until(lambda: live() == 0, 60, 1)
lost = len(KEYS) - live()
if lost:
    revert("--undelete")
    until(lambda: live() == 0, 30, 1)
    print(f"rows that are left after that: {live()}")
verdict(lost > 0, f"rows that existed then and now, and are gone after the revert: {lost} of 20")
