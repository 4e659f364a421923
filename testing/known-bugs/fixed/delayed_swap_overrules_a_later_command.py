"""A killed command's swap must not land after a later command has confirmed the old value."""

import subprocess

from _places import HOME, LONDON, Places
from proxy import Proxy
from rig import premise, until, verdict

rig = Places(limit=120)
rig.init("--history=2h")
rig.must("places", "set", HOME, LONDON)


def lands(wrong, right):
    held = []

    def rule(request, forward):
        is_swap = request.method == "PUT" and request.key == "manifest"
        return held.append(request) if is_swap else forward()

    via = Proxy(rig, rule)
    first = subprocess.Popen([rig.program, *wrong], env=rig.environment() | via.env)
    until(lambda: held, 30)
    first.kill()
    first.wait()
    premise(held, "the first command sends its swap")
    rig.must(*right)
    return via.send(held[0]).status == 200


configure = "configure", f"--bucket={HOME}"
landed = [
    lands((*configure, "--remember=1s"), (*configure, "--remember=1h")),
    lands((*configure, "--history=3h"), (*configure, "--history=2h")),
    lands(("places", "set", HOME), ("places", "set", HOME, LONDON)),
]
verdict(any(landed), f"the swaps of `remember`, `history` and the places have landed: {landed}")
