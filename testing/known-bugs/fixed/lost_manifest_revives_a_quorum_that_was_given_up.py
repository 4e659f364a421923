"""A quorum's last place is promoted by force and loses its manifest. `repair` puts that one back.

Promises B2, U3 and O18. The bucket still has the old quorum's votes, which must not be followed.

GONE=1 leaves the other buckets down. CONTROL=1 first deletes the earlier database's folders.
"""

import os
import re
import time

from _places import HOME, LONDON, SYDNEY, Places, is_ready, keys_at, save
from rig import call, premise, verdict


def start(name):
    compactor = rig.compactor_on(SYDNEY, f"compactor-{name}", "sydney", "--region=sydney")
    return compactor, rig.replica(name, "sydney", bucket=SYDNEY)


def run_and_save(name):
    nodes = start(name)
    keys = save(nodes[1].ready(60), name, 10)
    time.sleep(4)
    for node in nodes:
        node.kill()
    return keys


def in_sydney(method, path):
    return call(rig.stores["sydney"].port, method, f"/sydney{path}")


rig = Places()
places = [f"--place={it}" for it in (HOME, LONDON, SYDNEY)]
rig.must("init", "--experimental", *places, "--snapshot-every=2s")
old_id = rig.status()["database"]
run_and_save("old")
others = rig.stores["us-east"], rig.stores["london"]
for store in others:
    store.kill()
rig.must("places", "promote", SYDNEY, "--accept-loss")
if not os.environ.get("GONE"):
    for store in others:
        store.start().ready(60)
saved = run_and_save("new")

if os.environ.get("CONTROL"):
    for folder in ("copies", "logs", "snapshots", "tides"):
        listing = in_sydney("GET", f"?list-type=2&prefix=db/{folder}/{old_id}/")[1].decode()
        for key in re.findall("<Key>(.*?)</Key>", listing):
            in_sydney("DELETE", f"/{key}")
premise(in_sydney("DELETE", "/db/manifest")[0] == 204, "the manifest is lost")
if rig.say("repair", "--bucket", SYDNEY, "--accept-loss").returncode:
    verdict(True, "`repair` cannot put the manifest back")
rig.say("verify", "--bucket", SYDNEY)
_, replica = start("last")
premise(is_ready(replica), "a replica starts")
lost = saved - keys_at(replica)
verdict(lost, f"a strong read lacks {len(lost)} of {len(saved)} rows saved since the promotion")
