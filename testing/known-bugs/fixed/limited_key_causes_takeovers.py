"""A new fleet starts all at once on a store that allows one write a second to a key, and changes
its gatherer needlessly.

The first takeover's swap of the manifest waits behind the other swaps of a new database, and a
standby runs out of patience. CONTROL=1 lets one compactor start first."""

import atexit
import json
import os
import subprocess
import sys
import time

from launcher import ROOT
from rig import Rig, call, until, verdict

URL = "gs://test/db"
KEY = {"disable_oauth": True, "client_email": "", "private_key": "", "private_key_id": ""}
rig = Rig("none", limit=200)
port = rig.ports.claim()
rig.variables["GOOGLE_BASE_URL"] = f"http://127.0.0.1:{port}"
rig.variables["GOOGLE_SERVICE_ACCOUNT_KEY"] = json.dumps(KEY)
store = subprocess.Popen([sys.executable, ROOT / "testing/python/google_store.py", str(port)])
atexit.register(store.kill)
until(lambda: call(port, "GET", "/test/absent")[0] == 404, 60)
rig.execute("init", f"--bucket={URL}", check=True)

fleet = [rig.spawn("compactor", "c0", "us-east", f"--bucket={URL}")]
if os.environ.get("CONTROL"):
    until(fleet[0].gathers, 30)
fleet.append(rig.spawn("compactor", "c1", "us-east", f"--bucket={URL}"))
fleet += [rig.replica(f"r{number}", bucket=URL) for number in range(3)]
time.sleep(12)
terms = sum(node.log.read_text().count("INFO gathering") for node in fleet)
verdict(terms > 1, f"{terms} terms began to gather")
