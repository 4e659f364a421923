"""London is promoted, saves writes, and is then rolled back to when it was a mirror. Sydney has
every write, but `places promote sydney --accept-loss` is refused: "this bucket is the mirror
london; use the home, us-east", which is the former home. Nothing starts, and nothing is lost.

Promise: docs/places.md ("If the old home is gone, or has gone back in time").
Cause: `Promotion::look_at` (admin/src/places/promote/mod.rs) does not give `Step::Force` for a
home whose root is a mirror's of an older list. It goes on to `move_home`, and `freeze` fails.

CONTROL=1 empties London instead.
"""

import os
import time

from _places import HOME, LONDON, SYDNEY, Places, keys_at, save
from rig import verdict

rig = Places()
rig.init("--snapshot-every=1s", "--retire-after=5s")
compactor, replica = rig.compactor("c"), rig.replica("r").ready(60)
rig.must("places", "set", HOME, LONDON, SYDNEY)
rig.control("london", "POST", "backup")
rig.must("places", "promote", LONDON)
compactor.restart()
saved = save(replica.restart().ready(60), "row", 20)
time.sleep(4)
replica.kill()
compactor.kill()
rig.control(
    "london", *(("DELETE", "objects") if os.environ.get("CONTROL") else ("POST", "rollback"))
)

if rig.say("places", "promote", SYDNEY, "--accept-loss").returncode:
    verdict(True, "the mirror cannot be promoted")
rig.compactor_on(SYDNEY, "c2", "sydney")
lost = saved - keys_at(rig.replica("r2", "sydney", bucket=SYDNEY).ready(60))
verdict(lost, f"{len(lost)} of {len(saved)} saved writes are gone")
