"""A live promotion has stopped the database, and then the mirror loses its manifest (CASE=emptied:
all its objects). The old home has every write, so the promotion can still be finished (M4).
CONTROL=1 only interrupts the command."""

import os
import subprocess
import threading
import time

from _places import HOME, LONDON, Places, is_ready, keys_at, save
from launcher import DATABASE_URL
from proxy import Proxy
from rig import BIN, call, premise, verdict

rig = Places()
rig.init("--snapshot-every=1s", "--retire-after=5s")
compactor, replica = rig.compactor("c"), rig.replica("r").ready(60)
rig.must("places", "set", HOME, LONDON)
saved = save(replica, "row", 20)
time.sleep(3)
is_frozen = threading.Event()


def interrupt(request, forward):
    answer = forward()
    if request.method == "PUT" and request.key == "manifest" and answer.status == 200:
        command.kill()
        is_frozen.set()
    return answer


via = Proxy(rig, interrupt)
command = subprocess.Popen([BIN, "places", "promote", LONDON], env=rig.environment() | via.env)
premise(is_frozen.wait(30), "the command stops the database")
command.wait()
if os.environ.get("CASE") == "emptied":
    rig.control("london", "DELETE", "objects")
elif not os.environ.get("CONTROL"):
    call(rig.stores["london"].port, "DELETE", "/london/db/manifest")

for attempt in (
    ("places", "promote", LONDON),
    ("places", "promote", "london", "--bucket", DATABASE_URL),
    ("places", "promote", HOME),
    ("repair", "--bucket", DATABASE_URL, "--accept-loss"),
    ("places", "set", HOME, LONDON),
    ("places", "set", HOME),
    ("places", "promote", LONDON, "--accept-loss"),
    ("places", "promote", HOME, "--accept-loss"),
):
    if rig.say(*attempt).returncode == 0:
        break
exported = rig.say("export", "--bucket", DATABASE_URL).stdout.count('"row-')
compactor.restart()
shown = keys_at(replica) if is_ready(replica.restart(), 20) else set()
verdict(
    saved - shown,
    f"of {len(saved)} saved writes, a replica shows {len(shown)} and an export has {exported}",
)
