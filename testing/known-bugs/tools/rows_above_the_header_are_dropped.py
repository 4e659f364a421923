"""Rows above a CSV file's header are left out without a word, by `import` and by `load`.

Promise F4, and files.md: "a bad line makes either write nothing". `sort -u`, the usual way to
remove repeated rows, moves the header among them. Up to 19 full rows above it then count as titles
(`Header::collect`, formats/src/header.rs). Likewise, if --key names no column but equals a cell
such as `ID`, that row becomes the header.

CONTROL=1 imports the file with its header first.
"""

from _files import CSV, misread
from rig import Rig, verdict

lines = ["id,status,kg"] + [f"{depot}-1,booked,5" for depot in ("ams", "ber", "lon", "syd")]
clean, in_order = ("\n".join(it) + "\n" for it in (lines, sorted(lines)))
count = misread(Rig("none", limit=120), clean, {"sorted": in_order}, *CSV, "--key=id")
verdict(count, f"{count} of 1 files are misread")
