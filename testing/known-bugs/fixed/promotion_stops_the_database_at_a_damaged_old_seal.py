"""One bit is flipped in the seal of a gatherer that was replaced long ago. `places promote` must
still move every write and named snapshot (M4, O18, H8). CASE=history loses a file of a named
snapshot with its twin instead. CONTROL=1 harms nothing."""

import os
import re
import threading
import time

from _places import HOME, LONDON, Places, is_ready, save
from launcher import DATABASE_URL
from rig import op, premise, until, verdict

rig = Places("standard", limit=150)
rig.init("--snapshot-every=1s", "--keep=1s")
compactor, replica = rig.compactor("c"), rig.replica("r").ready(60)
saved = save(replica, "old", 3)
time.sleep(3)
rig.must("snapshot", "create", "--bucket", DATABASE_URL, "kept")
old_files = set(rig.listing("snapshots/"))
saved |= save(replica, "later", 3)
time.sleep(3)
rig.must("configure", "--bucket", DATABASE_URL, "--compact")
time.sleep(10)

case = "none" if os.environ.get("CONTROL") else os.environ.get("CASE", "seal")
if case == "history":
    left = [key for key in rig.listing("snapshots/") if key in old_files]
    sizes = rig.listing("snapshots/")
    smallest = re.sub("-twin$", "", min(premise(left, "the snapshot keeps files"), key=sizes.get))
    print("lost:", smallest, rig.lose(smallest), rig.lose(smallest + "-twin"))
rig.must("places", "set", HOME, LONDON)
premise(rig.cli("export").stdout.count("\n") == len(saved), "every live row can be read")


def write_until_stopped():
    for number in range(100_000):
        status, _ = replica.write(op("incr", f"new-{number}", "n", by=1))
        if status == 200:
            saved.add(f"new-{number}")
        elif replica.process.poll() is not None:
            return


writer = threading.Thread(target=write_until_stopped, daemon=True)
writer.start()
premise(until(lambda: "new-3" in saved, 20), "writes are saved")
if case == "seal":
    seals = [key for key, size in rig.listing("tides/").items() if size < 32]
    seal = premise(seals, "a term has ended")[0]
    body = bytearray(rig.s3("GET", seal)[1])
    body[len(body) // 2] ^= 1
    premise(rig.s3("PUT", seal, bytes(body))[0] == 200, "the seal is damaged")
    print("damaged:", seal)
is_moved = rig.say("places", "promote", LONDON).returncode == 0
is_stopped = False
if not is_moved:
    if rig.say("status", "--bucket", DATABASE_URL).returncode == 0:
        verdict(True, "the promotion was refused, and the database runs on")
    rig.say("repair", "--bucket", DATABASE_URL, "--accept-loss")
    is_moved = rig.say("places", "promote", LONDON).returncode == 0
if not is_moved:
    is_stopped = not is_ready(rig.replica("again"), 5)
    rig.must("places", "promote", LONDON, "--accept-loss")
writer.join(30)
rows = rig.execute("export", "--bucket", LONDON, check=True).stdout
lost = [key for key in saved if f'"{key}"' not in rows]
has_snapshot = "kept" in rig.execute("snapshot", "list", "--bucket", LONDON).stdout
verdict(
    is_stopped or lost or not has_snapshot,
    f"stopped for good: {is_stopped}; saved writes lost: {len(lost)} of {len(saved)}; "
    f"the named snapshot is kept: {has_snapshot}",
)
