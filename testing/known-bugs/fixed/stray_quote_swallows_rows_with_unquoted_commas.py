"""A stray quote does not silently swallow rows that have too many cells (F4, O20).

CONTROL=1 leaves the commas out.
"""

from _files import CONTROL, CSV, imported
from rig import Rig, verdict

text = 'id,item\n1,"Bolt, hex\n2,Nut, hex\n3,Pipe, 5"\n4,Rope\n'
got = imported(
    Rig("none", limit=120), text.replace(", ", " ") if CONTROL else text, *CSV, "--key=id"
)
verdict(not got.refused and len(got.rows) < 4, f"imported {got.rows}; said {got.said!r}")
