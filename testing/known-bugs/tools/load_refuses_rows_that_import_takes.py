"""`load` refuses a file that `export` has written and `import` takes, if one of its rows has a
counter beyond 64 bits or, with LARGE=1, more than 64 MiB. It writes nothing, and names the line.
files.md says "Both take the same files and flags", and no page has either limit. [F2, D16]

Cause: `load` makes one `incr` of each counter, although `revert` splits such a one into several.
And crates/tidemark/src/commands/files/rows.rs limits a line to `limits::ROW`.

Control: CONTROL=1 has a small row with a small counter."""

import json
import os

from _setups import CONTROL
from rig import Rig, premise, verdict

row = {"table": "t", "key": "k", "counters": {"n": 1}}
if os.environ.get("LARGE") and not CONTROL:
    row["registers"] = {f"f{number}": "x" * 60_000 for number in range(1200)}
elif not CONTROL:
    row["counters"]["n"] = 2**63

rig = Rig("none", limit=120)
rig.init()
file = rig.folder / "rows.jsonl"
file.write_text(json.dumps(row) + "\n")
premise(rig.cli("import", file).returncode == 0, "`import` takes the file")
file.write_text(rig.cli("export").stdout.replace('"table":"t"', '"table":"other"'))
rig.compactor("c")
done = rig.execute("load", "--url", rig.replica("r").ready(30).url, file)
verdict(done.returncode != 0, f"`load` exits with {done.returncode}: {done.stderr.strip()}")
