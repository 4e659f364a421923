"""A comma-separated file with three decimals in one column is refused because of a text cell in
another.

One cell such as the bays `"1,2"` or the phone number `555.010.100` counts as proof that a point may
separate thousands in the whole file. The message blames the good column, never names that cell, and
asks for every number to be rewritten. No flag says that the point is a decimal one.

Cause: `is_of_comma_notation` and `FileEvidence::of` in crates/formats/src/numbers.rs.

CONTROL=1 has `x` in that cell.
"""

from _files import CONTROL, CSV, imported
from rig import Rig, verdict

rig, wrong = Rig("none", limit=120), 0
for name, cell in ("bays", '"1,2"'), ("phone", "555.010.100"):
    text = f"id,kg,{name}\nS1,1.250,{'x' if CONTROL else cell}\nS2,13.505,none\n"
    got = imported(rig, text, *CSV, "--key=id")
    if got.rows.get("S1", {}).get("kg") != 1.25 and cell.strip('"') not in got.said:
        wrong += 1
        print(f"{name}: {got.said}")
verdict(wrong, f"{wrong} of 2 files are refused without naming the cell that is the cause")
