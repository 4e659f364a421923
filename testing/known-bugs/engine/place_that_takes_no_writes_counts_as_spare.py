"""One bucket of a quorum refuses every write, as when it is full or its policy is wrong. `status`
goes on saying "The database survives the loss of any one place", and the alert TidemarkNoSparePlace
cannot fire. When another bucket then fails, nobody can write. Breaks Q7.

`look` (admin/src/status/quorum.rs) counts a place as sound if it has any manifest, however old.
`Quorum::spare_places` (places/src/quorum/gauges.rs) sends only a read, and otherwise relies on the
failures that its process happens to meet. The compactor that stands by writes nothing, so it
reports 1, and the alert (deploy/prometheus/alerts.yml) takes the `max` of the compactors.

CONTROL=1 makes that bucket refuse reads too."""

import os
import time

from _quorum import Quorum, say
from rig import op, premise, verdict

rig = Quorum(limit=200)
compactors = [rig.start("compactor", f"c-{it}", it) for it in ("us-east", "london")]
replica = rig.start("replica", "r", "us-east").ready(60)
premise(replica.write(op("incr", "k", "n", by=1))[0] == 200, "a first write is saved")
time.sleep(12)

rig.fault_at("sydney", denied=1, **({} if os.environ.get("CONTROL") else {"only": "writes"}))
samples = []
for second in range(40):
    replica.write(op("incr", f"k{second}", "n", by=1))
    samples.append([it.metric("tidemark_spare_places") for it in compactors])
    time.sleep(0.8)
averages = [sum(it) / len(it) for it in zip(*samples[10:], strict=True)]
say("tidemark_spare_places, on average, at each compactor:", averages)
print(rig.cli("status").stdout)
spare = rig.status()["spare_places"]

rig.fault_at("london", cut="reset")
time.sleep(6)
saved = 0
for _ in range(3):
    saved += replica.write(op("incr", "k", "n", by=1))[0] == 200
    time.sleep(1)
verdict(
    saved == 0 and (spare > 0 or max(averages) >= 0.5),
    f"spare places by status: {spare}; by the alert's expression: {max(averages):.2f}; "
    f"writes saved after the loss of one more: {saved} of 3",
)
