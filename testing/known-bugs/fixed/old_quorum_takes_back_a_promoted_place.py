"""A quorum's last place is promoted by force and loses its manifest. The old quorum's processes
do not store theirs there, so `repair` can still put the new one back.

That place was once the home, so both databases have copies of a manifest in it.
"""

import time

from _places import HOME, LONDON, SYDNEY, Places, is_ready, keys_at, save
from losing import lose
from rig import premise, verdict

rig = Places()
rig.init("--snapshot-every=2s")
rig.must("places", "set", "--bucket", HOME, HOME, LONDON, SYDNEY)
copies = {it: rig.s3("GET", it)[1] for it in rig.listing("copies") if "/manifest-0" in it}
old = rig.compactor_on(HOME, "old")
premise(copies, "the first database has a copy of its manifest")
rig.must("places", "quorum", "--experimental", "--bucket", HOME)
old.kill()
others = rig.stores["london"], rig.stores["sydney"]
for store in others:
    store.kill()
rig.must("places", "promote", HOME, "--accept-loss")
nodes = rig.compactor_on(HOME, "new"), rig.replica("a", bucket=HOME)
saved = save(nodes[1].ready(60), "new", 10)
for node in nodes:
    node.kill()
for key, body in copies.items():
    premise(rig.s3("PUT", key, body)[0] == 200, "the copy is not swept")

lose(rig, "manifest")
for store in others:
    store.start().ready(60)
returned = rig.compactor_on(f"{LONDON},{SYDNEY},{HOME}", "returned", "london")
time.sleep(12)
returned.kill()
if rig.say("repair", "--bucket", HOME, "--accept-loss").returncode:
    verdict(True, "`repair` cannot put the manifest back")
rig.compactor_on(HOME, "last")
replica = rig.replica("b", bucket=HOME)
premise(is_ready(replica), "a replica starts")
lost = saved - keys_at(replica)
verdict(lost, f"a strong read lacks {len(lost)} of {len(saved)} rows saved since the promotion")
