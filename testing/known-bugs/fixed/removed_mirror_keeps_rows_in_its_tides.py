"""A removed mirror keeps rows for ever, if the operator deletes what `places set` names.

The command says "You can delete its `manifest` and `snapshots/`". The mirror also has `tides/`,
with the writes of the last `keep`. Nobody sweeps those, so erased rows stay (docs/history.md, How
long a deleted row's bytes stay), and the prefix is refused as a mirror from then on.

Cause: the advice in `report` (crates/tidemark/src/commands/places.rs) leaves out `tides/`.

CONTROL=1 deletes all of the prefix.
"""

import os
import re

from _places import HOME, LONDON, Places, save
from rig import call, premise, verdict

rig = Places(limit=120)
rig.init()
rig.must("places", "set", HOME, LONDON)
compactor, replica = rig.compactor("c").ready(), rig.replica("a").ready()
save(replica, "row", 20)
said = rig.say("places", "set", HOME)
premise(said.returncode == 0, "the mirror is removed")
replica.stop()
compactor.stop()

port = rig.stores["london"].port
named = [] if os.environ.get("CONTROL") else re.findall("`(.*?)`", said.stdout)
for name in named or [""]:
    path = f"/london?list-type=2&prefix=db/{name}"
    while keys := re.findall("<Key>(.*?)</Key>", call(port, "GET", path)[1].decode()):
        for key in keys:
            call(port, "DELETE", f"/london/{key}")
left = call(port, "GET", "/london?list-type=2&prefix=db/")[1].count(b"<Key>")
again = rig.say("places", "set", HOME, LONDON).returncode
verdict(left or again, f"{left} objects are left, and adding the mirror again exits with {again}")
