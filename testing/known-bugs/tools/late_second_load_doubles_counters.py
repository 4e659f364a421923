"""`load` is killed, and run again later than `remember`. It succeeds with no warning, and the rows of
the first run have their counters doubled. Its help says only "If interrupted, it can be run again".
Breaks that, and K1; docs/files.md admits it (O19).

Cause: crates/bulk/src/load.rs uses plain keys, whose receipts expire, and keeps no other record of
a load. CONTROL=1 has a `remember` of an hour."""

import json
import os
import subprocess
import time

from rig import BIN, Rig, op, premise, until, verdict

ROWS = 30_000
rig = Rig("standard", limit=240)
rig.init("--remember=" + ("1h" if os.environ.get("CONTROL") else "10s"), "--snapshot-every=1s")
rig.compactor("c")
replica = rig.replica("r").ready()
file = rig.folder / "stock.csv"
file.write_text("id,n\n" + "".join(f"k{number:06},5\n" for number in range(ROWS)))
load = ["load", f"--url={replica.url}", "--format=csv", "--table=t", "--key=id", "--counter=n", file]
first = subprocess.Popen([BIN, *load, "--window=1MiB"], env=rig.environment())
has_begun = until(lambda: replica.count("k000000") == 5, 20, 0.02)
first.kill()
premise(first.wait() < 0 and has_begun, "the first run is interrupted")
# Receipts expire by the time for which tides are stored, so the database must be in use.
for _ in range(90):
    premise(replica.write(op("set", "other", "at", value=time.time()))[0] == 200, "a write is saved")
    time.sleep(1)
done = rig.execute(*load)
print("load says:", (done.stdout + done.stderr).strip()[-300:])
rows = [json.loads(line) for line in rig.cli("export", check=True).stdout.splitlines()]
doubled = sum(row.get("counters", {}).get("n") == 10 for row in rows)
verdict(doubled, f"the second run exits {done.returncode}; {doubled} of {ROWS} counters are doubled")
