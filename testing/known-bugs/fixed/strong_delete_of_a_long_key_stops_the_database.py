"""A strong checked delete, as `delete --prefix` sends, of a row with the longest table name and
key. CONTROL=1 shortens the key by 2 bytes. TABLE and KEY set the lengths."""

import os

from _faults import CONTROL, start_gatherer
from rig import Rig, op, premise, verdict

table = "T" * int(os.environ.get("TABLE", 64))
key = "k" * int(os.environ.get("KEY", 1022 if CONTROL else 1024))
rig = Rig("none", limit=200)
rig.init()
gatherer = start_gatherer(rig)
a, b = rig.replica("a").ready(60), rig.replica("b").ready(60)
premise(a.write(op("set", key, "f", value=1, table=table))[0] == 200, "the row is saved")
done = rig.execute("delete", table, "--prefix=k", "--yes", f"--url={a.url}")
print("delete:", done.returncode, done.stderr[-200:])
print("a later write:", a.write(op("set", "later", "f", value=1))[0])
reads = [it.get("later", "pull=strong") for it in (a, b)]
checked = rig.cli("verify")
print("verify:", checked.returncode, (checked.stdout + checked.stderr)[-600:])
for it in (gatherer, a):
    print(it.name, [line[:350] for line in it.log.read_text().splitlines() if "ERROR" in line][:2])
is_shown = all(status == 200 and answer["row"] for status, answer in reads)
verdict(done.returncode or not is_shown, f"strong reads of it: {[it[0] for it in reads]}")
