"""A move to London is interrupted, and London is then promoted by force and saves writes. While it
is silent, the move cannot be undone without --accept-loss. CONTROL=1 lets London answer.
"""

import os
import subprocess
import threading

from _places import HOME, LONDON, Places, save
from proxy import Proxy
from rig import premise, verdict

rig = Places()
rig.init()
rig.must("places", "set", HOME, LONDON)
has_stopped = threading.Event()


def rule(request, forward):
    if has_stopped.is_set():
        return None
    answer = forward()
    return has_stopped.set() if (request.method, request.key) == ("PUT", "manifest") else answer


command = rig.program, "places", "promote", LONDON
promotion = subprocess.Popen(command, env=rig.environment() | Proxy(rig, rule).env)
has_stopped.wait(30)
promotion.kill()
promotion.wait()
premise(has_stopped.is_set(), "the promotion stops the database")

rig.store.freeze()
rig.must("places", "promote", LONDON, "--accept-loss", "--began-empty")
rig.store.thaw()
save(rig.replica("a", "london", bucket=LONDON).ready(60), "new", 3)
if not os.environ.get("CONTROL"):
    rig.stores["london"].freeze()
done = rig.say("places", "promote", HOME)
forced = rig.say("places", "promote", HOME, "--accept-loss")
verdict(
    done.returncode == 0 or forced.returncode,
    f"the undo exits with {done.returncode}, and by force with {forced.returncode}",
)
