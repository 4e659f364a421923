"""`repair` has given up some tides, and `verify` calls the database intact. After `places promote`,
or with QUORUM=1 after `places quorum`, `verify` fails, and calls those tides damaged. Nothing has
been lost or damaged since the repair. [O3, M4]

Cause: `repair` deletes the given-up tides only at home, and leaves them in the mirrors
(crates/places/src/find/order.rs). Neither a promotion (crates/admin/src/places/promote/moving.rs)
nor a move deletes them there, so they lie behind a seal in a bucket that now decides.

Control: CONTROL=1 leaves out the loss and its repair."""

import os
import time

from _places import HOME, LONDON, SYDNEY, Places, save
from _setups import CONTROL
from losing import is_cuts, is_in_tides, is_tide_copy, lose, slot, tides
from rig import premise, verdict

rig = Places(limit=170)
rig.init()
rig.must("places", "set", HOME, LONDON, SYDNEY)
compactor, replica = rig.compactor("c"), rig.replica("r").ready(60)
save(replica, "first", 30)
compactor.kill()
replica.kill()
if not CONTROL:
    kept = max(map(slot, tides(rig))) - 10
    later = [it for it in rig.listing() if is_in_tides(it) or is_tide_copy(it)]
    lose(rig, *(it for it in later if slot(it) > kept), *filter(is_cuts, rig.listing()))
    done = rig.execute("repair", "--bucket", HOME, "--accept-loss", check=True)
    premise("Lost: tides" in done.stdout, "`repair` gives up tides")
compactor.start()
save(replica.start().ready(60), "later", 20)
time.sleep(15)
premise("is intact" in rig.say("verify", "--bucket", HOME).stdout, "the database is sound")

if os.environ.get("QUORUM"):
    rig.must("places", "quorum", "--experimental", "--bucket", HOME)
else:
    rig.must("places", "promote", LONDON)
    compactor.restart()
    replica.restart()
save(replica.ready(60), "last", 20)
time.sleep(15)
done = rig.say("verify", "--bucket", LONDON)
rig.say("repair", "--bucket", LONDON)
verdict(done.returncode != 0, f"`verify` exits with {done.returncode}: {done.stderr.strip()}")
