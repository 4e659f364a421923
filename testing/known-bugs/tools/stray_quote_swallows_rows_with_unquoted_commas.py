"""A stray quote must not silently swallow rows (F4, O20).

The file is from a program that quotes nothing, so a text with a comma has too many cells.
`may_hold_rows` in formats/src/table.rs does not count such a line as a row. CONTROL=1 leaves the
commas out.
"""

from _files import CONTROL, CSV, imported
from rig import Rig, verdict

text = 'id,item\n1,"Bolt, hex\n2,Nut, hex\n3,Pipe, 5"\n4,Rope\n'
got = imported(
    Rig("none", limit=120), text.replace(", ", " ") if CONTROL else text, *CSV, "--key=id"
)
verdict(not got.refused and len(got.rows) < 4, f"imported {got.rows}; said {got.said!r}")
