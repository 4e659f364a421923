"""In a quorum, an interrupted `configure` takes effect after a later one has confirmed its value.

docs/runbook/operating.md, Settings: "The command returns once the new value is in use." Here an
operator interrupts a wrong `--remember 1s`, and runs `--remember 1h`, which succeeds. The setting
then becomes 1s.

Cause: the first command's manifest is chosen by the votes, and not published. `change_manifest`
(crates/admin/src/change.rs) finds the wanted value in the published one, and so makes no swap. The
compactor's next swap publishes the chosen one. No request is delayed.

CONTROL=1 sets 2h, which differs from the published value.
"""

import json
import os
import signal
import subprocess
import threading
import time

from _places import HOME, LONDON, SYDNEY, Places
from proxy import Proxy
from rig import op, premise, until, verdict

PLACES = f"{HOME},{LONDON},{SYDNEY}"
rig = Places(limit=150)
rig.must("init", "--experimental", *(f"--place={it}" for it in PLACES.split(",")))
chosen, variables = threading.Event(), rig.environment()


def until_published(request, forward):
    if request.method == "PUT" and request.path.endswith("/db/manifest"):
        return chosen.set()
    return forward()


def settings():
    return json.loads(rig.execute("status", "--json", f"--bucket={PLACES}").stdout)["settings"]


for region, store in rig.stores.items():
    via = Proxy(rig, until_published)
    via.store_port = store.port
    prefix = "" if region == "us-east" else f"TIDEMARK_PLACE_{region.upper()}_"
    variables[f"{prefix}AWS_ENDPOINT_URL"] = via.env["AWS_ENDPOINT_URL"]

rig.compactor_on(PLACES, "c").ready()
replica = rig.replica("a", bucket=PLACES).ready()
time.sleep(1)
configure = "configure", f"--bucket={PLACES}"
wrong = subprocess.Popen([rig.program, *configure, "--remember=1s"], env=variables)
is_chosen = chosen.wait(30)
wrong.send_signal(signal.SIGKILL)
wrong.wait()
premise(is_chosen, "the first command gets as far as publishing")
rig.must(*configure, "--remember=2h" if os.environ.get("CONTROL") else "--remember=1h")
confirmed = settings()


def has_changed():
    replica.write(op("incr", "k", "n", by=1))
    return settings() != confirmed


verdict(until(has_changed, 25, every=1), f"confirmed {confirmed}, and now {settings()}")
