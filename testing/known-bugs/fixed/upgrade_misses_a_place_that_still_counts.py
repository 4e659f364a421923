"""A quorum's place that lacks the old replicas' last writes must not deny them after the upgrade
(docs/quorum.md, What it survives).

1. London, which lacks a saved segment, is down from `before` the upgrade, or goes down `during` it.
   Or the upgrade is `killed` as soon as it has changed the format.
2. London returns. US-East loses that segment, and Sydney goes down.
3. An export and strong reads may fail, but must not be wrong.
4. Sydney returns, and strong reads must be right.

CASES names some of the three. CONTROL=1 loses nothing.
"""

import os
import subprocess
import threading

from _faults import CONTROL
from _upgrading import SEGMENT, URLS, OldQuorum
from proxy import Proxy
from rig import BIN, premise, until, verdict


def upgrade(rig, case):
    has_begun, manifests = threading.Event(), set()

    def at_london(request, forward):
        if case == "before" or (case == "during" and "logs" in request.path):
            has_begun.set()
        if has_begun.is_set():
            return None
        answer = forward()
        if request.method == "PUT" and request.key.endswith("/manifest"):
            manifests.add(request.body)
        # The first manifest only locks the old processes out.
        if case == "killed" and len(manifests) == 2:
            command.kill()
            has_begun.set()
        return answer

    via = Proxy(rig, at_london)
    via.store_port = rig.stores["london"].port
    london = {"TIDEMARK_PLACE_LONDON_AWS_ENDPOINT_URL": via.env["AWS_ENDPOINT_URL"]}
    rig.variables |= london
    command = subprocess.Popen([BIN, "upgrade", URLS], env=rig.environment())
    premise((command.wait() == 0) == (case != "killed"), "the upgrade ends as planned")
    premise(has_begun.is_set(), "the fault has come")
    via.rule = lambda _, forward: forward()


def wrong_rows(case):
    rig = OldQuorum(limit=280)
    upgrade(rig, case)
    if not CONTROL:
        rig.object("DELETE", SEGMENT)
    rig.set_down("sydney")
    done = rig.cli("export")
    wrong = [] if done.returncode else rig.wrong_in_export(done)
    replica = rig.start_fleet()

    def is_served():
        return replica.get("x", "pull=strong")[0] == 200

    if until(is_served, 15):
        wrong += rig.wrong_at(replica)
    rig.set_down("sydney", False)
    wrong += rig.wrong_at(replica) if until(is_served, 90) else ["no strong read"]
    rig.stop()
    return len(wrong)


found = {it: wrong_rows(it) for it in os.environ.get("CASES", "before during killed").split()}
verdict(any(found.values()), f"wrong rows: {found}")
