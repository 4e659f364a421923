"""After `repair`, a quorum again survives one lost object while another bucket is down
(docs/quorum.md: "`repair --accept-loss` gives each place what it has lost").

1. The compactor is dead. A replica saves writes in US-East and London, and is killed.
2. US-East loses the last object of that log. `repair --accept-loss` runs with all three up.
3. US-East loses the segment of the last write. London is down.
4. A strong read must have that write.

CONTROL=1 leaves out the first loss.
"""

import os
import time

from _quorum import Quorum, say
from rig import op, premise, until, verdict

rig = Quorum("--retire-after=5s", "--snapshot-every=60s", limit=170)
compactor = rig.start("compactor", "first", "us-east")
replica = rig.start("replica", "writer", "us-east").ready(60)
premise(until(compactor.gathers, 30), "the compactor gathers")
time.sleep(2)
compactor.kill()
for _ in range(3):
    status, answer = replica.write(op("incr", "row", "n", by=1))
    premise(status == 200, "a write is saved")
replica.kill()
time.sleep(1)

keys = sorted(rig.objects("us-east", "logs/"))
say("the last write:", answer["saved"], "the last object:", keys[-1])
if not os.environ.get("CONTROL"):
    rig.object("us-east", "DELETE", keys[-1])
done = rig.cli("repair", "--accept-loss")
say("repair:", done.returncode, done.stdout.strip())
rig.object("us-east", "DELETE", keys[-2])
rig.fault_at("london", cut="reset")

rig.start("compactor", "second", "us-east")
reader = rig.start("replica", "reader", "us-east")
premise(until(lambda: reader.get("row", "pull=strong")[0] == 200, 40), "a strong read is served")
count = reader.count("row", query="pull=strong")
verdict(count != 3, f"a strong read shows {count} of 3 saved writes")
