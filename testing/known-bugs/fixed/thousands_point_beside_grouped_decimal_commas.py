"""`1.250` does not become 1.25 in a file that has `1.234,50` (F5).

CONTROL=1 writes that cell as `1234,50`.
"""

from _files import CONTROL, CSV, imported
from rig import Rig, verdict

rig, weights = Rig("none", limit=120), []
price = "1234,50" if CONTROL else "1.234,50"
for delimiter in "\t|,":
    text = f'id;kg;price\nS1;1.250;"{price}"\nS2;980;"12,50"\n'.replace(";", delimiter)
    weights.append(imported(rig, text, *CSV, "--key=id").rows.get("S1", {}).get("kg"))
verdict(1.25 in weights, f"1.250 kg is imported as {weights}")
