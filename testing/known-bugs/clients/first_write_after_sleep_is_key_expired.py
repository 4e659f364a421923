"""After a laptop has slept for longer than `remember`, the first write of a page fails with
`KeyExpired`: "do not send this write again; it may have been saved". Every replica is ready, and
every wall clock is right. The previous release's library saved that write. By the code, all three
libraries do the same behind NAT or a proxy.

Breaks U4, C20 and C8 (docs/clients.md: a write ends as expired if its key "is older than
`remember`"; this write has just been made). It is not the known issue of a wrong clock while no
replica is ready.

Cause: `Keys.make` (keys.ts, _keys.py, keys.rs) dates a key by the last `clock` plus the monotonic
time since, which stands still during sleep. The clock is asked for only while `hasClock` is false
(fleet.ts), so never again. The libraries used to replace the misdated key, but `Attempts.failed`
now keeps it whenever the answer is not direct, which in a browser is always.

The sleep is SIGSTOP, with libfaketime taking its length off the monotonic clock (and off the wall
clock, which the library does not read by then). The program uses the browser's entry point. It
needs `scripts/build-typescript`. CONTROL=1 lets the clocks run. LIBRARY names another build's
`index.js`."""

import os
import signal
import subprocess
import time

from launcher import clock_variables
from rig import Rig, op, premise, until, verdict

LIBRARY = os.environ.get("LIBRARY", "./clients/typescript/dist/index.js")
rig = Rig("none", limit=240)
rig.init("--remember=20s")
rig.compactor("c")
replica = rig.replica("r").ready()
offset = rig.folder / "offset"
offset.write_text("+0\n")
clocks = clock_variables(FAKETIME_TIMESTAMP_FILE=str(offset), FAKETIME_NO_CACHE="1")
clocks |= {"FAKETIME_DONT_FAKE_MONOTONIC": "0", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
program = f"""
import {{ createInterface }} from "node:readline";
import {{ Client, RowId }} from "{LIBRARY}";
const db = new Client("{replica.url}");
for await (const key of createInterface({{ input: process.stdin }})) {{
  console.log(await db.write([new RowId("t", key).incr("n")]).then(() => "saved", String));
}}
"""
page = subprocess.Popen(
    ["node", "--input-type=module", "-e", program],
    env=os.environ | clocks,
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
)


def write(key):
    print(key, file=page.stdin, flush=True)
    return page.stdout.readline().strip()


def is_forgotten(born):
    key = {"Idempotency-Key": f"tidemark:{born}.probe"}
    return replica.api("POST", "/v1/write", {"ops": [op("delete", "z")]}, headers=key)[0] == 410


try:
    premise(write("before") == "saved", "a write before the sleep is saved")
    page.send_signal(signal.SIGSTOP)
    began = time.time()
    premise(until(lambda: is_forgotten(int(began) + 5), 150, 1), "`remember` passes")
    if not os.environ.get("CONTROL"):
        offset.write_text(f"-{time.time() - began - 0.5:.3f}\n")
    page.send_signal(signal.SIGCONT)
    first, second = premise(write("first"), "the program answers"), write("second")
finally:
    page.kill()
verdict(first != "saved", f"after the sleep: {first}; and then: {second}")
