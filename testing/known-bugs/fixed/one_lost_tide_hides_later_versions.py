"""After the loss of one tide whose copy is intact, later versions can be read (H8, H2).

CONTROL=1 damages the tide instead."""

import time

from _places import save
from _setups import CONTROL, say
from losing import kill_all, lose, slot, tides
from rig import Rig, premise, verdict

rig = Rig("none", limit=120)
rig.init("--history=1h", "--snapshot-every=2m")
rig.compactor("c")
replica = rig.replica("r").ready(60)
save(replica, "early", 10)
time.sleep(3)
lost = max(tides(rig), key=slot)
save(replica, "late", 10)
time.sleep(2)
tide = replica.get("late-009", "pull=strong")[1]["version"]["tide"]
kill_all(rig)
premise(rig.status()["snapshot"]["tide"] < slot(lost), "no snapshot has passed that tide")
rig.s3("PUT", lost, b"damaged" * 20) if CONTROL else lose(rig, lost)
premise(rig.cli("export").stdout.count("\n") == 20, "a plain export has every row")
done = rig.cli("export", f"--at=tide:{tide}")
restored = say(rig.cli("restore", f"--at=tide:{tide}", "--into=s3://test/restored"))
verdict(
    done.returncode or restored.returncode, f"export --at tide:{tide} says: {done.stderr.strip()}"
)
