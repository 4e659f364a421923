"""While the link between US-East and Sydney is cut, Sydney's bucket grows with every write, and
gets no snapshot file. Both compactors run, and the one in London reaches all three buckets. Breaks
B11 and Q1: while any one link is down, every other promise holds.

Only the epoch's compactor sweeps and fills (`Sweeper::start` in compactor/src/sweep/mod.rs), and
"a place that fails is no reason to give up the epoch, unless it is this process's own". Sydney's
replicas go on storing each segment in their own place, and nobody deletes those.

CONTROL=1 cuts no link."""

import os
import time

from _quorum import REGIONS, Quorum, say
from rig import op, premise, until, verdict

rig = Quorum("--snapshot-every=2s", "--keep=5s", limit=200)
rig.start("compactor", "c-us-east", "us-east")
premise(until(lambda: rig.status()["compactor"], 30), "the first compactor has the epoch")
rig.start("compactor", "c-london", "london")
replica = rig.start("replica", "r", "sydney").ready(60)
if not os.environ.get("CONTROL"):
    rig.link("us-east", "sydney", cut="drop")

written = 0
for _ in range(4):
    end = time.time() + 15
    while time.time() < end:
        written += 10_000 * (
            replica.write(op("set", "k", "v", value=os.urandom(10_000).hex()))[0] == 200
        )
    kept = {place: sum(rig.objects(place, "logs/").values()) for place in REGIONS}
    say(f"{written} bytes written to one row; bytes of segments: {kept}")
premise(written > 500_000, "writes are saved")
verdict(
    kept["sydney"] > written / 2,
    f"after 60 s, with a snapshot every 2 s, Sydney keeps {kept['sydney'] // 1000} kB of segments "
    f"for a row of 20 kB, and London {kept['london'] // 1000} kB",
)
