"""`repair --restore-log` restores a write that creates a row, after more deletes of other rows than
the manifest lists (O22, O34, FM7).

CONTROL=1 makes 100 deletes in place of 300."""

import time

from _setups import CONTROL, Stranded
from rig import op, premise, verdict

rig = Stranded([op("incr", "account", "n", by=100)], settings=["--snapshot-every=2s"])
others = [f"other-{number}" for number in range(100 if CONTROL else 300)]
premise(rig.reader.write(*(op("set", it, "a", value=1) for it in others))[0] == 200, "rows exist")
premise(rig.reader.write(*(op("delete", it) for it in others))[0] == 200, "they are deleted")
time.sleep(8)

codes = []
for flags in [], [], ["--forget-keys"]:
    if 0 not in codes:
        codes.append(rig.restore(*flags).returncode)
count = rig.reader.count("account", query="pull=strong")
verdict(count != 100, f"the restores exit with {codes}; `account` has {count} of the saved 100")
