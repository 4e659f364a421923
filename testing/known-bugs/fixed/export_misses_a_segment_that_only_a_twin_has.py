"""A quorum's `export` leaves out no saved write in silence, after one lost object while one other
bucket is down (promise O1).

1. The compactor is dead. A replica saves writes in US-East and London, and is killed.
2. US-East loses one object: the segment of the last write. Its carrier is left. London is down.
3. `export` must not succeed without the write of that segment.

SLOW=1 delays London's answers by 2.2 s in place of the outage.
CONTROL=1 leaves the segment in place.
"""

import json
import os
import time

from _quorum import REGIONS, Quorum, say
from rig import op, premise, until, verdict

rig = Quorum("--retire-after=5s", "--snapshot-every=60s", limit=150)
compactor = rig.start("compactor", "first", "us-east")
replica = rig.start("replica", "writer", "us-east").ready(60)
premise(until(compactor.gathers, 30), "the compactor gathers")
time.sleep(3)
saved = [f"row-{number}" for number in range(6)]
for key in saved:
    if key == saved[3]:
        compactor.kill()
    premise(replica.write(op("incr", key, "n", by=1))[0] == 200, "a write is saved")
replica.kill()
time.sleep(1)

last = sorted(rig.objects("us-east", "logs/"))[-2]
holders = [it for it in REGIONS if last in rig.objects(it, "logs/")]
premise(holders == ["us-east", "london"], f"two places have the last segment: {holders}")
if not os.environ.get("CONTROL"):
    rig.object("us-east", "DELETE", last)
rig.fault_at("london", **({"delay_ms": 2200} if os.environ.get("SLOW") else {"cut": "reset"}))

done = rig.cli("export")
say("export:", done.returncode, done.stderr.strip())
missing = set(saved) - {json.loads(line).get("key") for line in done.stdout.splitlines()}

rig.start("compactor", "second", "us-east")
reader = rig.start("replica", "reader", "us-east")
shown = until(lambda: reader.count(saved[-1], query="pull=strong") == 1, 40)
say("a server shows the last write:", bool(shown))
verdict(done.returncode == 0 and missing, f"saved writes that the export lacks: {sorted(missing)}")
