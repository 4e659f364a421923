"""London is promoted by force while the home is down. Then the home returns, and London is silent.
A replica that still has the old --bucket starts, and saves writes that the new database never gets.

Cause: a forced promotion leaves no trace in the old home, and a start does not wait for a mirror.

CONTROL=1 lets London answer.
"""

import os

from _places import HOME, LONDON, Places, is_ready, save
from rig import op, verdict

rig = Places()
rig.init()
rig.must("places", "set", HOME, LONDON)
replica = rig.replica("a").ready(60)
save(replica, "before", 3)
replica.kill()
rig.store.freeze()
rig.must("places", "promote", LONDON, "--accept-loss")
rig.store.thaw()
if not os.environ.get("CONTROL"):
    rig.stores["london"].freeze()
saves = is_ready(replica.start(), 40) and replica.write(op("incr", "k", "n", by=1))[0] == 200
verdict(saves, f"the database that was given up saves a write: {saves}")
