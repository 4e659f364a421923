"""A write with a plain key counts again after the rows have moved to a new database (K1, K8).

Plain JSON Lines have no receipts, and the new database rejects only dated keys. CONTROL=1 moves the
rows by a backup."""

from _faults import CONTROL, start_gatherer
from losing import create, kill_all, rows_at
from rig import Rig, premise, until, verdict

NEW = "s3://test/new"
rig = Rig("none", limit=240)
rig.init()
start_gatherer(rig)
a = rig.replica("a").ready(60)
premise(until(lambda: create(a, "order", key="order-17") == "saved", 40), "a keyed write")
file = rig.folder / "rows.jsonl"
if CONTROL:
    rig.cli("export", "--to", file, check=True)
else:
    file.write_text(rig.cli("export", check=True).stdout)
kill_all(rig)

rig.execute("init", "--bucket", NEW, check=True)
rig.execute("import", "--bucket", NEW, file, check=True)
b = rig.replica("b", bucket=NEW).ready(60)
until(lambda: create(b, "order", key="order-17") == "saved", 30)
count = premise(until(lambda: rows_at(b), 40), "a strong read")["order"]["counters"]["n"]
verdict(count != 1, f"one increment, sent twice with its key, has made the counter {count}")
