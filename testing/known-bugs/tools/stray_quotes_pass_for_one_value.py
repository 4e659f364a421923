"""Two stray quotes around malformed rows of a CSV file pass for one value, so a row is missing.

The same bytes are a valid file with a value of two lines. CONTROL=1 has no cell too many.
"""

import os

from rig import Rig, premise, verdict

rig = Rig("none", limit=120)
rig.init()
file = rig.folder / "parts.csv"
last = 'nail 5"' if os.environ.get("CONTROL") else 'nail,5"'
file.write_text(f'id,name\n1,"pipe\n2,{last}\n')
done = rig.cli("import", "--format=csv", "--table=t", "--key=id", str(file))
if done.returncode:
    premise("the quote of cell" in done.stderr, f"only the quote is refused: {done.stderr}")
    verdict(False, f"`import` says: {done.stderr.strip()}")
rows = rig.cli("export", check=True).stdout.splitlines()
verdict(len(rows) != 2, f"of two rows, `import` has made {rows}")
