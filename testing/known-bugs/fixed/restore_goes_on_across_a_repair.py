"""A restore that is finished after `repair` has given its tides out again does not mix both."""

import json

from _faults import cuts, save, settle, start_gatherer, tides_and_copies
from losing import kill_all, lose, repair
from rig import Rig, call, premise, until, verdict

INTO = "s3://test/restored"


def write_until(replica, row, last):
    while True:
        save(replica, row)
        version = until(lambda: replica.get(row, "pull=strong")[1].get("version"), 30)
        if premise(version, "a strong read")["tide"] >= last:
            return version["tide"]


def keys(done):
    return [json.loads(it)["key"] for it in done.stdout.splitlines()]


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m", "--history=1h")
start_gatherer(rig)
old = rig.replica("a").ready(60)
settle(old)
kept = write_until(old, "kept", 0)
tide = write_until(old, "old", kept + 60)
at = f"--at=tide:{tide}"
rig.cli("restore", at, "--into", INTO, check=True)
# That leaves what a restore has stored just before its end.
for key in ["manifest", *rig.listing("copies", "test/restored")]:
    call(rig.store_port, "DELETE", f"/test/restored/{key}")
kill_all(rig)
lose(rig, *tides_and_copies(rig, kept + 1), *cuts(rig))
premise(repair(rig).returncode == 0, "the repair succeeds")
rig.compactor("new")
write_until(rig.replica("b").ready(60), "new", tide + 1)

rig.cli("restore", at, "--into", INTO, check=True)
expected = keys(rig.cli("export", at, check=True))
premise("new" in expected, "that number now has other rows")
found = keys(rig.execute("export", "--bucket", INTO, check=True))
verdict(found != expected, f"the restore has {found}, and the version {expected}")
