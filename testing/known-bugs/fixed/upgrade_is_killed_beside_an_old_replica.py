"""An old replica that runs during a quorum's upgrade must lose no write, even if that is killed
(docs/runbook/upgrading.md).

1. The replica's last segment lands in US-East and Sydney just before the upgrade's first swap.
2. The upgrade is killed as soon as that swap is published.
3. US-East loses the segment, and Sydney goes down. An export may fail, but must not be wrong.
4. The upgrade is run again, and Sydney returns. Strong reads must then be right.

CONTROL=1 loses nothing.
"""

import subprocess
import threading

from _faults import CONTROL
from _upgrading import SEGMENT, URLS, OldQuorum
from proxy import Proxy
from rig import BIN, premise, until, verdict

rig = OldQuorum(limit=280)
late = {path: content for path, content in rig.archive.items() if path.endswith("5/000000000055")}
late |= {path: it for path, it in rig.archive.items() if path.endswith("log-5-000000000055")}
premise(len(late) == 4 and SEGMENT in late, "the segment and its twin are in two places")
for path in late:
    rig.object("DELETE", path)
lock, is_killed = threading.Lock(), threading.Event()


def at_each_place(request, forward):
    with lock:
        if is_killed.is_set():
            return None
        while late and request.method == "PUT" and "/vote-" in request.key:
            premise(rig.object("PUT", *late.popitem())[0] == 200, "the replica saves its writes")
    answer = forward()
    if request.method == "PUT" and request.key.endswith("/manifest"):
        command.kill()
        is_killed.set()
    return answer


environment = rig.environment()
for place, prefix in (("objects", ""), ("london", "TIDEMARK_PLACE_LONDON_")):
    via = Proxy(rig, at_each_place)
    via.store_port = rig.stores[place].port
    environment[f"{prefix}AWS_ENDPOINT_URL"] = via.env["AWS_ENDPOINT_URL"]
command = subprocess.Popen([BIN, "upgrade", URLS], env=environment)
premise(command.wait() != 0 and is_killed.is_set() and not late, "the upgrade is killed")

if not CONTROL:
    rig.object("DELETE", SEGMENT)
rig.set_down("sydney")
done = rig.cli("export")
wrong = [] if done.returncode else rig.wrong_in_export(done)
premise(rig.cli("upgrade").returncode == 0, "the upgrade is finished without Sydney")
replica = rig.start_fleet()
rig.set_down("sydney", False)
is_served = until(lambda: replica.get("x", "pull=strong")[0] == 200, 90)
wrong += rig.wrong_at(replica) if is_served else ["no strong read"]
verdict(wrong, f"wrong rows: {len(wrong)}")
