"""`tidemark_spare_places` says that one more place can be lost, while an emptied place has none of
the snapshot's files (Q7; quorum.md: it does not count "a place that has yet to catch up"). Two
places are emptied in turn here, each after the gauge has said 1 for 5 s. It then says 1 again,
although only one place has the rows, and they cannot be read without it.

The continuity round (places/src/quorum/catch_up.rs, `advance`) refills slots and votes within 2 s,
and the place counts again. Missing files are noticed only by the sweeper's next listing
(compactor/src/sweep/mod.rs, `sweep_superseded`), a tenth of `keep` later, and nothing hastens that.

CONTROL=1 also waits for the files before it believes the gauge."""

import time

from _faults import CONTROL, settle
from _quorum import Quorum, say
from rig import premise, until, verdict

rig = Quorum("--snapshot-every=2s", "--keep=10m", latency="none")
compactor = rig.start("compactor", "c", "us-east")
a = rig.start("replica", "a", "us-east").ready(60)
settle(a)
a.stop()
premise(until(lambda: rig.objects("us-east", "snapshots/"), 30), "the row is in a file")
time.sleep(5)


def lacks_files(place):
    return rig.objects("us-east", "snapshots/").keys() - rig.objects(place, "snapshots/").keys()


def stays_spare():
    return not until(lambda: compactor.metric("tidemark_spare_places") < 1, 5)


for place in ("sydney", "london"):
    rig.store_call(place, "DELETE", "objects")
    time.sleep(3)
    if CONTROL:
        premise(until(lambda it=place: not lacks_files(it), 90), "the files are copied")
    premise(until(stays_spare, 90), "the gauge says that a place can be lost")
    say(place, "counts again, and lacks", len(lacks_files(place)), "files")
say("status ends with:", rig.cli("status").stdout.strip().splitlines()[-1])
rig.fault_at("us-east", cut="reset")
export = rig.cli("export")
verdict(
    '"before"' not in export.stdout,
    f"without us-east, export says: {export.stderr.strip()[-300:]}",
)
