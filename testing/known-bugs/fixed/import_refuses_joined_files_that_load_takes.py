"""`import` and `load` both take two JSON Lines files with byte order marks, joined by `cat`."""

from _files import CONTROL, imported
from rig import Rig, verdict

rig = Rig(latency="none", limit=90)
rig.init()
rig.compactor("c")
replica = rig.replica("a").ready()
line = '{"table":"t","key":"%s","registers":{"a":1}}\r\n'
text = "\ufeff" + line % "S1" + ("" if CONTROL else "\ufeff") + line % "S2"
file = rig.folder / "joined.jsonl"
file.write_bytes(text.encode())
got, loaded = imported(rig, text), rig.execute("load", "--url", replica.url, file)
print(got.said)
is_loaded = loaded.returncode == 0
verdict(got.refused == is_loaded, f"import takes it: {not got.refused}; load takes it: {is_loaded}")
