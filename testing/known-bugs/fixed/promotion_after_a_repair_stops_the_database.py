"""A home with two mirrors loses its newest tides, and `repair` gives them up. The mirrors still
have them. After a promotion, every process starts at the new home with every write (M4, M14).
CONTROL=1 loses no tides."""

import os
import time

from _places import HOME, LONDON, SYDNEY, Places, is_ready, keys_at, save
from rig import premise, verdict

rig = Places()
rig.init("--snapshot-every=1s", "--retire-after=5s")
compactor, replica = rig.compactor("c"), rig.replica("r").ready(60)
rig.must("places", "set", HOME, LONDON, SYDNEY)
saved = save(replica, "early", 20)
replica.kill()
compactor.kill()
if not os.environ.get("CONTROL"):
    for key in rig.listing():
        if "tide" in key or "cuts" in key:
            rig.lose(key)
done = rig.say("repair", "--bucket", HOME, "--accept-loss")
has_given_up = "Lost: tides" in done.stdout or os.environ.get("CONTROL")
premise(done.returncode == 0 and has_given_up, "`repair` gives up tides")
compactor.start()
saved |= save(replica.start().ready(60), "late", 20)
time.sleep(3)
rig.must("verify", "--bucket", HOME)
rig.must("places", "promote", LONDON)

compactor.restart()
starts = is_ready(replica.restart(), 20)
if not starts:
    print(replica.log.read_text().splitlines()[-1])
    rig.say("places", "promote", SYDNEY)
verdict(not starts or saved - keys_at(replica), f"a replica starts after the promotion: {starts}")
