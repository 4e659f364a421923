"""Stranded saved writes can be restored after their home has joined a quorum and left it (O22)."""

import json

from _setups import Stranded, say
from launcher import DATABASE_URL
from rig import op, premise, verdict

rig = Stranded([op("incr", "paid", "n", by=1)])
PLACES = [f"us-east={DATABASE_URL}", "london=s3://test/l", "sydney=s3://test/s"]
for command in [
    ("places", "set", *PLACES),
    ("places", "quorum", "--experimental", "--bucket", DATABASE_URL),
    ("places", "set", "--bucket", PLACES[1], "us-east=s3://test/n", *PLACES[1:]),
]:
    premise(say(rig.execute(*command)).returncode == 0, command)
say(rig.execute("repair", "--bucket", PLACES[1], f"--restore-log={rig.log}"))
rows = [
    json.loads(it)["key"]
    for it in rig.execute("export", "--bucket", PLACES[1], check=True).stdout.splitlines()
]
verdict("paid" not in rows, f"after the restore, the rows are {rows}")
