"""A quorum answers a write as saved, and no replica ever shows it. No two buckets are faulty at the
same time, and the bucket that still has the seal answers promptly throughout. So this is not the
fault in bold of docs/quorum.md. Breaks B2 and Q8, and Q11, since `verify` finds nothing wrong.

1. A replica in US-East stands still with one write in hand.
2. London's bucket is down for a few seconds, in which that log is sealed: in US-East and Sydney.
3. London is back. Before the next snapshot, US-East loses one object, the seal. EMPTY=1 empties
that
bucket instead. With OVERLAP=1 that happens while London is still down.
4. Much later, the replica goes on. It stores its segment in US-East and London, and says "saved".

`Quorum::fill_slot` (places/src/quorum/slots.rs) returns at two acknowledgements, and
`SegmentWriter::put` does not even ask the third place. That fences the owner only while two places
have the seal. But `verdict` ends a log with two seals (Q4a), and `PlaceHealer::heal_seals`
(compactor/src/sweep/heal.rs) never copies a seal that one place has. `find_weak_slots`
(admin/src/verify/redundancy.rs) does not look at the seals of logs.

CONTROL=1 leaves London up."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from _quorum import REGIONS, Quorum, say
from rig import op, premise, until, verdict

OVERLAP = os.environ.get("OVERLAP")
rig = Quorum("--retire-after=5s", f"--snapshot-every={10 if OVERLAP else 30}s", limit=200)
compactor = rig.start("compactor", "c", "us-east")
owner = rig.start("replica", "owner", "us-east").ready(60)
other = rig.start("replica", "other", "sydney").ready(60)
premise(owner.write(op("set", "first", "v", value=1))[0] == 200, "a first write is saved")

for place in REGIONS:
    rig.fault_at(place, "owner", cut="reset")
write = {"ops": [op("set", "x", "v", value=1)]}
pending = ThreadPoolExecutor().submit(owner.api, "POST", "/v1/write?timeout_ms=60000", write, 90)
time.sleep(0.4)
owner.freeze()
time.sleep(2)
for place in REGIONS:
    rig.fault_at(place, "owner")

if not os.environ.get("CONTROL"):
    rig.fault_at("london", cut="reset")
premise(until(lambda: "retiring a log" in compactor.log.read_text(), 30, 0.05), "the log ends")
time.sleep(4)
if not OVERLAP:
    rig.fault_at("london")
    time.sleep(4)

sizes = rig.objects("sydney", "logs/")
seals = [key for key in sizes if sizes[key] == min(sizes.values())]
seals = [key for key in seals if rig.object("sydney", "GET", key)[1].startswith(b"TDMKX")]
premise(len(seals) == 1, "Sydney has the log's seal")


def holders():
    return [place for place in REGIONS if rig.object(place, "GET", seals[0])[0] == 200]


say("the seal is in", holders())
if os.environ.get("EMPTY"):
    rig.store_call("us-east", "DELETE", "objects")
else:
    rig.object("us-east", "DELETE", seals[0])
time.sleep(1)
rig.fault_at("london")
time.sleep(34)
checked = rig.cli("verify")
say("35 s after the loss it is in", holders(), "and verify exits with", checked.returncode)
say((checked.stdout + checked.stderr).strip().splitlines()[-1])

owner.thaw()
status, answer = pending.result()
say("the write's answer:", status, answer.get("saved") or answer)
time.sleep(5)
reads = [it.ready(30).get("x", "pull=strong") for it in (owner, other)]
premise(all(code == 200 for code, _ in reads), "strong reads are answered")
shown = sum(body["row"] is not None for _, body in reads)
verdict(
    status == 200 and shown < 2,
    f"answered as saved: {status == 200}; strong reads that show the write: {shown} of 2",
)
