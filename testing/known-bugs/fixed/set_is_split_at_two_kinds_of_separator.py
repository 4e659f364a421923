"""The set `Smith, John; Doe, Jane` does not become four members (F5).

CONTROL=1 imports the cell as a JSON array.
"""

from _files import CSV, misread
from rig import Rig, verdict

clean = 'id,drivers\nS1,"[""Smith, John"",""Doe, Jane""]"\n'
cases = {it: f'id,drivers\nS1,"Smith, John{it}Doe, Jane"\n' for it in ("; ", "|")}
count = misread(Rig("none", limit=120), clean, cases, *CSV, "--key=id", "--set=drivers")
verdict(count, f"{count} of {len(cases)} files are misread")
