"""A mirror is added, and promoted soon afterwards. A watch and `changes` must still get the tides
that `keep` has left (W3, H3, H4). CONTROL=1 leaves the promotion out."""

import os
import time

from _places import HOME, LONDON, Places, save
from launcher import DATABASE_URL
from rig import premise, verdict
from wire import events

WATCH = "/v1/tables/t/watch"
rig = Places()
rig.init("--snapshot-every=1s", "--retire-after=5s")
compactor, replica = rig.compactor("c"), rig.replica("r").ready(60)
bookmark = next(it["id"] for it in events(replica.port, WATCH, None, 8) if "id" in it)
tide = replica.get("none")[1]["version"]["tide"]
saved = save(replica, "row", 20)
time.sleep(3)
rig.must("places", "set", HOME, LONDON)
if not os.environ.get("CONTROL"):
    rig.must("places", "promote", LONDON)
compactor.restart()
replica.restart().ready(60)
kinds = [it.get("event") for it in events(replica.port, WATCH, bookmark, 3)]
premise(kinds, "the watch is resumed")
listed = rig.say("changes", "--bucket", DATABASE_URL, "--from", f"tide:{tide}").stdout.count("row-")
verdict(
    "reset" in kinds or min(listed, kinds.count("change")) < len(saved),
    f"of {len(saved)} changes, the watch has {kinds.count('change')} and {kinds.count('reset')} "
    f"resets, and `changes` lists {listed}",
)
