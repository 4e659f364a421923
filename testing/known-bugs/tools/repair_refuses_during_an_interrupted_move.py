"""While a move has begun and no compactor runs, `repair` refuses.

It reads one list of places, and during a move the logs lie in two. CONTROL=1 begins no move.
"""

import os

from launcher import DATABASE_URL
from rig import Rig, op, premise, verdict

rig = Rig("none", limit=200)
rig.init_quorum()
compactor = rig.compactor("c", "us-east", "--region=us-east")
replica = rig.replica("r", "sydney").ready(60)
premise(replica.write(op("incr", "k", "n", by=1))[0] == 200, "the write is saved")
compactor.kill()
replica.kill()
if not os.environ.get("CONTROL"):
    places = f"us-east={DATABASE_URL}", "london=s3://london/db", "paris=s3://paris/db"
    moved = rig.execute("places", "set", "--bucket", DATABASE_URL, *places)
    premise("has not ended" in moved.stderr, f"the move begins and does not end: {moved.stderr}")
done = rig.cli("repair")
verdict("is moving" in done.stderr, f"`repair` says: {done.stderr.strip()}")
