"""`places promote` is interrupted while it copies, and the operator stays with the old home. What
it has stored in the mirror must be swept, so that a row which is erased later is gone there too
(H16, M3). CONTROL=1 runs no promotion."""

import os
import re
import subprocess
import time

from _places import HOME, LONDON, Places, save
from launcher import DATABASE_URL
from proxy import Proxy
from rig import BIN, call, op, premise, until, verdict

SECRET = "Zq7xK2vB9mW4"
rig = Places(limit=150)
rig.init("--snapshot-every=1s", "--keep=1s")
compactor, replica = rig.compactor("c"), rig.replica("r").ready(60)
rig.must("places", "set", HOME, LONDON)
premise(replica.write(op("set", "ann", "passport", value=SECRET))[0] == 200, "a write")
time.sleep(4)


def holders():
    found = []
    for region, bucket in (("us-east", "test"), ("london", "london")):
        port = rig.stores[region].port
        page = call(port, "GET", f"/{bucket}?list-type=2&prefix=db/")[1].decode()
        for key in re.findall("<Key>(.*?)</Key>", page):
            if SECRET.encode() in call(port, "GET", f"/{bucket}/{key}")[1]:
                found.append(f"{region}:{key}")
    return found


def interrupt(request, forward):
    if request.method == "PUT" and request.key == "manifest":
        command.kill()
        return None
    return forward()


premise(any("snapshots/" in it for it in holders()), "the row's bytes can be found in a file")
if not os.environ.get("CONTROL"):
    via = Proxy(rig, interrupt)
    command = subprocess.Popen([BIN, "places", "promote", LONDON], env=rig.environment() | via.env)
    premise(command.wait(30) != 0, "the command is interrupted")

premise(replica.write(op("delete", "ann"))[0] == 200, "the database runs on")
for turn in range(2):
    save(replica, f"other{turn}", 3, gap=1)
    rig.must("configure", "--bucket", DATABASE_URL, "--compact")
until(lambda: not holders(), 45, every=2)
rig.say("verify", "--bucket", DATABASE_URL)
left = holders()
verdict(left, f"objects that still have the erased value: {left}")
