"""`export --at` repeats a read that times out (O36).

CONTROL=1 gives the same pause to an export of the present."""

import time

from _places import save
from _setups import CONTROL, say
from launcher import DATABASE_URL
from losing import kill_all
from proxy import Proxy
from rig import Rig, premise, verdict

rig = Rig("none", limit=120)
rig.init("--snapshot-every=2s")
rig.compactor("c")
save(rig.replica("r").ready(60), "row", 10)
time.sleep(5)
rig.execute("snapshot", "create", "--bucket", DATABASE_URL, "s", check=True)
kill_all(rig)
ends = []


def pauses_at_first_file(r, forward):
    if r.key.startswith("snapshots/") and not ends:
        ends.append(time.time() + 5)
    time.sleep(max(0, ends[0] - time.time()) if ends else 0)
    return forward()


via = Proxy(rig, pauses_at_first_file)
done = say(
    rig.cli("export", f"--to={rig.folder}/backup", *["--at=s"] * (not CONTROL), variables=via.env)
)
premise(ends, "the store has paused")
verdict(done.returncode, f"after a pause of 5 s, the export exits with {done.returncode}")
