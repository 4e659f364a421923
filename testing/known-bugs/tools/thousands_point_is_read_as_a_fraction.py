"""In a CSV file with semicolons and decimal commas, `1.250` is silently read as 1.25.

That is how a German spreadsheet saves 1250 in a column with separators. The program itself says
that the column beside it "is read with a decimal comma", and says nothing of this one. The counter
`12.000` becomes 12. The mirror image, `1,250`, is kept as text with a note.

Promise F5 (docs/files.md, "CSV"): a cell that "could be either" is not guessed.

Cause: `Evidence::verdict` in crates/formats/src/numbers.rs takes a point for the decimal mark
whenever that parses, and looks at one column only. `Columns::row` in crates/formats/src/csv.rs
takes a counter with a point before three zeros for a whole number.
"""

from _files import CONTROL, CSV, imported
from rig import Rig, verdict

rig = Rig(latency="none", limit=90)
wrong = []
for name, cell, meant, flags in [
    ("price", "1.250", 1250, []),
    ("scans", "12.000", 12000, ["--counter=scans"]),
]:
    text = f"id;kg;{name}\r\nS1;6,5;{meant if CONTROL else cell}\r\nS2;7,25;980\r\n"
    got = imported(rig, text, *CSV, "--key=id", *flags)
    print(f"{text!r} gives {got.rows}, and says {got.said!r}")
    if not got.refused and got.rows["S1"][name] != meant and f"`{name}`" not in got.said:
        wrong.append(f"{cell} as {got.rows['S1'][name]}")
verdict(bool(wrong), f"{len(wrong)} of 2 numbers are misread without a word: {wrong}")
