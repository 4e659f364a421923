"""`restore` reports success for a snapshot, and leaves the rows of an earlier one of that name.

An operator takes the snapshot `before-deploy` and rehearses a restore of it. For the next deploy
they drop it and take it again, under the same name. That deploy goes wrong, and they run the same
restore command. It prints "Restored before-deploy", exits with 0 and has restored nothing: the
target still has the first snapshot's rows, and lacks every write that was saved between the two.

Promises H11 and H2. docs/history.md: "This makes a new database in an empty prefix, with the digest
that the original had at that version."

Cause: `try_restore` in crates/admin/src/history/restore/mod.rs returns from `check_target` before
it looks the version up. `plan::read` compares only the text of `--at`, and the comparison of the
tides in `plan::continue_from` is reached only by a restore that is not complete.

CONTROL=1 gives the second snapshot another name. The restore is then refused, which is right.
"""

import os

from launcher import DATABASE_URL
from rig import Rig, op, premise, verdict

TARGET = "s3://test/restored"
rig = Rig("none", limit=90)
rig.init()
rig.compactor("c")
replica = rig.replica("a").ready()


def snapshot(verb, name):
    rig.execute("snapshot", verb, "--bucket", DATABASE_URL, name, check=True)


premise(replica.write(op("set", "S0", "status", value="booked"))[0] == 200, "a write")
snapshot("create", "before-deploy")
rig.cli("restore", "--at=before-deploy", f"--into={TARGET}", check=True)
snapshot("drop", "before-deploy")

later = [op("set", f"S{n}", "status", value="delivered") for n in range(100)]
premise(replica.write(*later)[0] == 200, "a write")
name = "before-deploy-2" if os.environ.get("CONTROL") else "before-deploy"
snapshot("create", name)
done = rig.cli("restore", f"--at={name}", f"--into={TARGET}")
print(f"restore exits with {done.returncode}: {(done.stdout + done.stderr).strip()}")
if done.returncode:
    verdict(False, "the restore was refused")
wanted = set(rig.cli("export", f"--at={name}", check=True).stdout.splitlines())
found = set(rig.execute("export", "--bucket", TARGET, check=True).stdout.splitlines())
verdict(
    wanted != found, f"rows of the snapshot that the restore lacks: {len(wanted - found)} of 100"
)
