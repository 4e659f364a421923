"""While a move has begun and no compactor runs, the history can still be read."""

import json
import os

from launcher import DATABASE_URL
from rig import Rig, op, premise, verdict

rig = Rig("none", limit=200)
rig.init_quorum()
compactor = rig.compactor("c", "us-east", "--region=us-east")
replica = rig.replica("r", "sydney").ready(60)
premise(replica.write(op("incr", "k", "n", by=1))[0] == 200, "the write is saved")
tide = replica.get("k", "pull=strong")[1]["version"]["tide"]
premise(replica.write(op("incr", "later", "n", by=1))[0] == 200, "a later write is saved")
premise(replica.get("later", "pull=strong")[0] == 200, "it is gathered")
compactor.kill()
replica.kill()
if not os.environ.get("CONTROL"):
    places = f"us-east={DATABASE_URL}", "london=s3://london/db", "paris=s3://paris/db"
    moved = rig.execute("places", "set", "--bucket", DATABASE_URL, *places)
    premise("has not ended" in moved.stderr, f"the move begins and does not end: {moved.stderr}")
changes = rig.cli("changes", "--from=tide:1")
exported = rig.cli("export", f"--at=tide:{tide}")
restored = rig.cli("restore", f"--at=tide:{tide}", f"--into={DATABASE_URL}-restored")
if restored.returncode == 0:
    restored = rig.execute("export", "--bucket", f"{DATABASE_URL}-restored")
expected = (changes, ["k", "later"]), (exported, ["k"]), (restored, ["k"])
wrong = [
    done
    for done, keys in expected
    if done.returncode or [json.loads(it)["key"] for it in done.stdout.splitlines()] != keys
]
verdict(wrong, f"these commands fail: {wrong}")
