"""No row expires early if the clocks jump after `configure --remember` was raised (E4).

The only replica with a right clock is paused, and all other clocks jump two hours ahead. IMPORT=1
has an import in place of the raise, and CONTROL=1 has neither."""

import os

from _faults import CONTROL, Clock, start_gatherer, strong_rows
from rig import Rig, op, premise, until, verdict

IMPORT = bool(os.environ.get("IMPORT")) and not CONTROL

rig = Rig("none", limit=240)
clock = Clock(rig, 0)
rig.init("--retire-after=3s", f"--remember={2 if CONTROL or IMPORT else 1}h")
if IMPORT:
    rows = rig.folder / "rows.jsonl"
    rows.write_text('{"table": "old", "key": "a", "registers": {"v": 1}}\n')
    premise(rig.cli("import", rows).returncode == 0, "a row is imported")
start_gatherer(rig, "--expire", env=clock.env)
right = rig.replica("right").ready(60)
other = rig.replica("other", env=clock.env).ready(60)
premise(rig.cli("configure", "--remember=2h").returncode == 0, "`remember` is set")
ops = op("set", "hold", "v", value=1), op("expire", "hold", after_s=3600)
premise(until(lambda: right.write(*ops)[0] == 200, 30), "a row with an hour to live")
premise(strong_rows(other) == {"hold"}, "it is shown")
right.freeze()
clock.set(7200)
is_gone = bool(until(lambda: other.get("hold")[1].get("row", "no answer") is None, 45))
verdict(is_gone, f"the row was deleted within 45 s: {is_gone}")
