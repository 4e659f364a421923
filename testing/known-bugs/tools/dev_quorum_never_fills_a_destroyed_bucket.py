"""In `dev --quorum`, a region whose bucket was destroyed never comes back.

Promise (docs/quorum.md): "To try it, run `tidemark dev --quorum`. Kill one region's store, replica
and compactor". An emptied bucket is filled again by the compactor in about 25 s, and "nobody has to
act".

Cause: `dev` restarts no process, so the region returns only with a new run of `dev`. Each run gives
the stores new ports, and the compactor fills no bucket whose endpoint has changed. `dev` chose
those endpoints, but does not confirm them, and says only `Tidemark is ready`. The quorum then has
no spare place for good. `status` says that the bucket "has yet to catch up". The log says three
times a second that a compactor will replace it, and once that it will not, and that `places set` is
needed.

CONTROL=1 keeps the bucket's files."""

import os
import re
import shutil
import subprocess

from rig import BIN, Rig, premise, until, verdict

from tidemark import Client, RowId

rig = Rig("none", limit=240)
data = rig.folder / "dev"


def start():
    command = [BIN, "dev", "--quorum", "--port=0", "--latency=none", f"--data={data}"]
    dev = subprocess.Popen(command, env=rig.environment(), stdout=subprocess.PIPE, text=True)
    for line in dev.stdout:
        if found := re.match(r"\s+replica-0\s+\S+\s+(http\S+)", line):
            return dev, Client(found[1])
    premise(False, "dev starts")


def status():
    exports = re.findall(r"export (\w+)=(.*)", (data / "env").read_text())
    return rig.execute("status", variables=dict(exports)).stdout


def has_spare():
    return "london" in (text := status()) and "NO PLACE CAN BE SPARED" not in text


dev, db = start()
try:
    db.write([RowId("t", "k").incr("n")])
    premise(until(has_spare, 40, 1), "the new quorum can spare a place")
    dev.terminate()
    dev.wait(30)
    if not os.environ.get("CONTROL"):
        shutil.rmtree(data / "store-london")
    dev, db = start()
    premise(db.get(RowId("t", "k"), pull="strong").value, "the row has survived")
    is_whole = until(has_spare, 75, 2)
    verdict(not is_whole, "status ends: " + " ".join(status().splitlines()[-3:]))
finally:
    dev.terminate()
    dev.wait(30)
