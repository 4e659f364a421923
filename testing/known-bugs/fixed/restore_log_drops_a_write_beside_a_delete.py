"""`repair --restore-log` restores a whole write, although one of its rows has been deleted since
(O22, O34, FM7, B2).

The write has a dated key from before the delete, as those of the client libraries have.
OWN=1 has the delete in the same log, just before the write. CONTROL=1 deletes another row."""

import os

from _setups import CONTROL, Stranded, say
from rig import op, premise, verdict

write = op("incr", "account", "n", by=100), op("incr", "old", "n", by=1)
delete = op("delete", "other" if CONTROL else "old")
if os.environ.get("OWN"):
    rig = Stranded([delete], write)
else:
    rig = Stranded(write)
    premise(rig.reader.write(delete)[0] == 200, "the delete is saved")

restored = rig.restore()
count = rig.reader.count("account", query="pull=strong")
is_kept = "t/account" in say(rig.cli("verify")).stdout
verdict(
    count != 100 and (restored.returncode == 0 or not is_kept),
    f"the restore exits with {restored.returncode}; `account` has {count} of the saved 100; "
    f"the write is {'still' if is_kept else 'no longer'} in the bucket",
)
