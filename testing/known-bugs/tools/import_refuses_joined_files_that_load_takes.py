"""Two JSON Lines files with byte order marks, joined by `cat`, are taken by `load` but not
`import`.

The message is "expected value at column 1", on a line that looks right. With `--table` both refuse.

Promise F2 (docs/files.md): "Both take the same files and flags".

Cause: `Chunk::parse` in crates/tidemark/src/commands/files/rows.rs strips a mark from each line.
`read_rows` in crates/admin/src/backup/mod.rs and `text` in crates/formats/src/lib.rs strip only the
file's first.
"""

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
