"""An imported database counts its tides from 1 again. Once it has reached the tide of a read from
the original, `unchanged_since` of that tide misses the writes before it, and a delete erases them.
CONTROL=1 sends the same writes to the original database."""

import os
import time

from rig import Rig, premise, verdict

from tidemark import Client, ConditionFailed, RowId, WriteRefused

RESTORED, order = "s3://test/restored", RowId("orders", "O1")

rig = Rig("none", limit=200)
rig.init()
rig.compactor("c")
url = rig.replica("a").ready(60).url
db = Client(url)
db.write([order.set("status", "draft")])
while db.get(order).version.tide < 100:
    db.write([RowId("other", "row").incr("n")])
in_the_form = db.get(order, pull="strong").version.tide

if not os.environ.get("CONTROL"):
    rig.cli("export", "--to", rig.folder / "backup", check=True)
    rig.execute("init", "--bucket", RESTORED, check=True)
    rig.execute("import", "--bucket", RESTORED, rig.folder / "backup", check=True)
    rig.spawn("compactor", "new-c", "us-east", f"--bucket={RESTORED}", "--name=new-c")
    url = rig.replica("b", bucket=RESTORED).ready(60).url

db = Client(url)
db.write([order.set("status", "paid")])
time.sleep(1)
now = db.get(order, pull="strong")
premise(now.value.registers == {"status": "paid"}, "the order is paid after the form was read")
while db.get(order).version.tide <= in_the_form:
    db.write([RowId("other", "row").incr("n")])
try:
    db.write([order.delete()], only_if=[order.unchanged_since(in_the_form)])
except (ConditionFailed, WriteRefused) as error:
    verdict(False, f"the delete is refused with {error.code}")
left = db.get(order, pull="strong").value
verdict(
    left is None,
    f"at tide {now.version.tide}, unchanged_since({in_the_form}) held, and the order is {left}",
)
