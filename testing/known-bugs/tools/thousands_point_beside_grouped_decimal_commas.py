"""`1.250` becomes 1.25 in a file with decimal commas, if one of those numbers has a point too.

Promise F5, and files.md: `1.250` is refused in a file with decimal commas. A cell such as
`1.234,50` is the surest sign that points separate thousands. But it is no number to
`Evidence::has_decimal_commas` (formats/src/numbers.rs), so its whole column no longer counts.

CONTROL=1 writes that cell as `1234,50`, and the file is refused.
"""

from _files import CONTROL, CSV, imported
from rig import Rig, verdict

rig, weights = Rig("none", limit=120), []
price = "1234,50" if CONTROL else "1.234,50"
for delimiter in "\t|,":
    text = f'id;kg;price\nS1;1.250;"{price}"\nS2;980;"12,50"\n'.replace(";", delimiter)
    weights.append(imported(rig, text, *CSV, "--key=id").rows.get("S1", {}).get("kg"))
verdict(1.25 in weights, f"1.250 kg is imported as {weights}")
