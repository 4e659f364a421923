"""A quote that is never closed silently puts the following rows of a CSV file into one cell.

Any later quote in the same column ends the cell, such as the one that opens a properly quoted
cell. The rows between are not imported, and the first row gets the last one's other cells. The
command succeeds with no note. In a tab-separated file, `"Big" Joe` also loses its quotes.

Promise O20 (docs/files.md): "a bad line makes either write nothing. The message names the line."

Cause: `Records::next` in crates/formats/src/records.rs notices an open quote only at the end of the
file. `csv_core` accepts text after a closing quote, which RFC 4180 forbids and which shows the
fault.
"""

from _files import CONTROL, CSV, imported
from rig import Rig, verdict

ROWS = 1000
rig = Rig(latency="none", limit=90)
notes = {10: "fragile" if CONTROL else '"fragile', 900: '"keep dry"'}
text = "id,note,kg\n" + "".join(f"S{it},{notes.get(it, 'ok')},{it}\n" for it in range(ROWS))
got = imported(rig, text, *CSV, "--key=id")
if got.refused:
    verdict("line 12" not in got.said, f"refused: {got.said}")
verdict(
    len(got.rows) != ROWS,
    f"{len(got.rows)} of {ROWS} rows imported, "
    f"S10 weighs {got.rows['S10']['kg']}, said {got.said!r}",
)
