"""An interrupted promotion stops the whole database after the operator has undone it (U1).

docs/places.md says to undo an interrupted promotion by promoting the old home. If the swap that
stops the database is still on its way, that command succeeds, and says that the place is the home.
The swap then lands, every process exits, and none starts again.

Cause: `promote` (crates/admin/src/places/promote/mod.rs) returns `AlreadyHome` without a swap. It
lacks the `cancel_swaps` that `configure` and `places set` get from `read_before_change`.

CONTROL=1 also runs `places set` with the list as it is, which cancels the swap.
"""

import os
import queue
import subprocess

from _places import HOME, LONDON, Places, is_ready, save
from proxy import Proxy
from rig import premise, until, verdict

rig = Places(limit=120)
rig.init()
rig.must("places", "set", HOME, LONDON)
rig.compactor("c")
replica = rig.replica("a").ready()
save(replica, "before", 3)


def promote_and_undo():
    """Returns whether the delayed swap took effect. A fold of the compactor may cancel it."""
    held = queue.Queue()

    def rule(request, forward):
        is_swap = request.method == "PUT" and request.key == "manifest"
        return held.put(request) if is_swap else forward()

    via = Proxy(rig, rule)
    command = rig.program, "places", "promote", LONDON
    promotion = subprocess.Popen(command, env=rig.environment() | via.env)
    has_sent = until(held.qsize, 20, every=0.02)
    promotion.kill()
    promotion.wait()
    premise(has_sent, "the promotion sends its swap")
    rig.must("places", "promote", HOME)
    if os.environ.get("CONTROL"):
        rig.must("places", "set", HOME, LONDON)
    return via.send(held.get()).status == 200


has_landed = any(promote_and_undo() for _ in range(3))
has_exited = bool(until(lambda: replica.process.poll() is not None, 15))
starts = is_ready(replica.restart(), 20)
print(replica.log.read_text().splitlines()[-1])
verdict(
    has_landed and not starts,
    f"the swap took effect: {has_landed}; the replica exited: {has_exited}; it starts: {starts}",
)
