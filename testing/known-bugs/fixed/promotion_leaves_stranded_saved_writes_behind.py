"""Saved writes that a log has ended without can be restored after a promotion (M4, O22).

CONTROL=1 leaves the promotion out."""

import json

from _setups import CONTROL, Stranded, say
from launcher import DATABASE_URL
from rig import op, premise, verdict

MIRROR = "london=s3://test/mirror"
rig = Stranded([op("incr", "paid", "n", by=1)])
premise(
    say(rig.execute("places", "set", f"us-east={DATABASE_URL}", MIRROR)).returncode == 0, "a mirror"
)
premise("reported as saved" in say(rig.cli("verify")).stdout, "verify still names the writes")
if not CONTROL and say(rig.execute("places", "promote", MIRROR)).returncode == 0:
    for node in rig.nodes[-2:]:
        node.restart()
    rig.reader.ready(60)
checked = say(rig.cli("verify")).returncode
restored = rig.restore().returncode
rows = [json.loads(it)["key"] for it in rig.cli("export", check=True).stdout.splitlines()]
verdict(
    "paid" not in rows,
    f"verify exits with {checked}, --restore-log with {restored}, and the rows are {rows}",
)
