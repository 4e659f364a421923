"""`places quorum` succeeds if the compactor's manifests reach one place a second late."""

import time

from _places import HOME, LONDON, SYDNEY, Places
from proxy import Proxy
from rig import verdict


def delay_manifests(request, forward):
    if request.method == "PUT" and request.key.endswith("manifest"):
        time.sleep(1)
    return forward()


rig = Places()
rig.init("--snapshot-every=2s")
rig.must("places", "set", "--bucket", HOME, HOME, LONDON, SYDNEY)
rig.compactor("c", env=Proxy(rig, delay_manifests).env)
done = rig.say("places", "quorum", "--experimental", "--bucket", HOME)
verdict(done.returncode, f"the command exits with {done.returncode}")
