"""No server starts on a database whose mirror was promoted by force, and answers (B2, O18).

That mirror has lost its manifest, and still has the copy. The old compactor reads the copy and
warns, but the check at a server's start does not. CONTROL=1 keeps the manifest.
"""

import time

from _faults import CONTROL
from _places import HOME, SYDNEY, Places, is_ready, save
from rig import call, premise, verdict


def run_and_save(place, region):
    compactor = rig.compactor_on(place, f"compactor-{region}", region)
    replica = rig.replica(region, region, bucket=place).ready(60)
    save(replica, region, 3)
    time.sleep(4)
    compactor.kill()
    replica.kill()


rig = Places()
rig.init("--snapshot-every=2s")
rig.must("places", "set", HOME, SYDNEY)
run_and_save(HOME, "us-east")
rig.store.kill()
rig.must("places", "promote", SYDNEY, "--accept-loss")
run_and_save(SYDNEY, "sydney")
if not CONTROL:
    status, _ = call(rig.stores["sydney"].port, "DELETE", "/sydney/db/manifest")
    premise(status == 204, "the manifest is lost")
rig.store.start().ready(60)
old = rig.replica("old", bucket=HOME)
saved = is_ready(old) and save(old, "late", 1)
verdict(saved, f"saved in the database that was given up: {saved}")
