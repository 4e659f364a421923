"""Two places of a quorum are down, the last is promoted with --accept-loss, and the two come back.
No replica starts on the old places (docs/moves.md), although the promoted bucket answers a second
late. CONTROL=1 leaves the delay out."""

import os
import time

from _places import HOME, LONDON, SYDNEY, Places, is_ready, save
from rig import call, op, verdict

rig, places = Places(), (HOME, LONDON, SYDNEY)
rig.must("init", "--experimental", *(f"--place={it}" for it in places), "--snapshot-every=1s")
compactor, replica = rig.compactor("c"), rig.replica("r").ready(60)
save(replica, "row", 10)
time.sleep(3)
replica.stop()
compactor.stop()
down = [rig.stores[region] for region in ("us-east", "london")]
for store in down:
    store.kill()
rig.must("places", "promote", SYDNEY, "--accept-loss")
for store in down:
    store.start().await_ready()
if not os.environ.get("CONTROL"):
    call(rig.stores["sydney"].port, "PUT", "/_store/faults/late", '{"delay_ms": 1000}')
late = rig.replica("late", bucket=",".join(places))
has_saved = is_ready(late, 20) and late.write(op("incr", "late", "n", by=1))[0] == 200
verdict(has_saved, f"a new replica saves a write in the database that was given up: {has_saved}")
