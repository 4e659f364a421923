"""The manifest, its copy, its last tide and `copies/<id>/newest` go back, the generation marks are
lost, and LIST fails. A new replica answers without the newer rows (O9, U2).

Cause: all that it can read is that of a bucket which was rolled back (docs/lost-objects.md).

CONTROL=1 keeps the marks."""

import json
import os
import time

from _places import is_ready, save
from losing import BUSY, holds_manifest, is_generation_mark, tides
from proxy import Proxy
from rig import Rig, premise, until, verdict


def snapshot_tide() -> int:
    return json.loads(rig.cli("status", "--json").stdout)["snapshot"]["tide"]


rig = Rig("none", limit=150)
rig.init("--keep=2s", "--snapshot-every=1s")
compactor, first = rig.compactor("c"), rig.replica("a").ready(60)
time.sleep(3)
premise(until(lambda: snapshot_tide() > 1, 30), "a snapshot has a tide")
compactor.freeze()
time.sleep(0.5)
keys = [key for key in rig.listing() if holds_manifest(key)]
keys += tides(rig)
old = {key: rig.s3("GET", key)[1] for key in keys}
compactor.thaw()
time.sleep(1)
old_tides = premise(tides(rig), "there are tides").keys()
saved = save(first, "row", 150, gap=0.1)
time.sleep(5)
premise(until(lambda: not old_tides & tides(rig).keys(), 60, 1), "the old tides are swept")
first.kill()
compactor.kill()

for key, body in old.items():
    rig.s3("PUT", key, body)
for key in rig.listing():
    if is_generation_mark(key) and not os.environ.get("CONTROL"):
        rig.lose(key)
via = Proxy(rig, lambda request, forward: BUSY if request.is_list else forward())
second = rig.replica("b", env=via.env)
if not is_ready(second, 40):
    verdict(False, "the replica waits")
status, answer = second.api("GET", "/v1/tables/t/rows?limit=1000")
lacking = saved - {row["key"] for row in answer["rows"]} if status == 200 else set()
verdict(lacking, f"a read lacks {len(lacking)} of {len(saved)} saved writes")
