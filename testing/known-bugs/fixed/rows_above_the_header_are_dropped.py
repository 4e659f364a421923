"""Rows above a CSV file's header, as after `sort -u`, are not taken for titles (F4).

CONTROL=1 imports the file with its header first.
"""

from _files import CSV, misread
from rig import Rig, verdict

lines = ["id,status,kg"] + [f"{depot}-1,booked,5" for depot in ("ams", "ber", "lon", "syd")]
clean, in_order = ("\n".join(it) + "\n" for it in (lines, sorted(lines)))
count = misread(Rig("none", limit=120), clean, {"sorted": in_order}, *CSV, "--key=id")
verdict(count, f"{count} of 1 files are misread")
