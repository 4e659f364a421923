"""A column of plain numbers is imported from a file that has no decimal commas (F5).

`is_of_comma_notation` in formats/src/numbers.rs takes any six bytes around digits for a unit. So
one text such as `Bay 3,4` puts every column with three decimals in doubt. CONTROL=1 has `Bay 3`.
"""

from _files import CONTROL, CSV, imported
from rig import Rig, verdict

place = "Bay 3" if CONTROL else "Bay 3,4"
text = f'id,kg,place\n1,1.250,"{place}"\n2,2.125,Dock\n'
got = imported(Rig("none", limit=120), text, *CSV, "--key=id")
verdict(got.refused, got.said)
