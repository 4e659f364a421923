"""A text such as `Bay 3,4` does not put a column with three decimals in doubt (F5).

CONTROL=1 has `Bay 3`.
"""

from _files import CONTROL, CSV, imported
from rig import Rig, verdict

place = "Bay 3" if CONTROL else "Bay 3,4"
text = f'id,kg,place\n1,1.250,"{place}"\n2,2.125,Dock\n'
got = imported(Rig("none", limit=120), text, *CSV, "--key=id")
verdict(got.refused, got.said)
