"""With a hung mirror, an import ends soon, and a second run says that the rows are imported."""

import time

from _places import HOME, LONDON, SYDNEY, Places
from rig import verdict

rig = Places()
rig.init()
rig.must("places", "set", HOME, LONDON, SYDNEY)
rig.stores["london"].freeze()
line = '{"table":"t","key":"imported","counters":{"n":1}}\n'
began = time.monotonic()
first = rig.say("import", f"--bucket={HOME}", "-", stdin=line)
took = time.monotonic() - began
second = rig.say("import", f"--bucket={HOME}", "-", stdin=line)
is_told = "could not be copied" in first.stderr and "already has imported rows" in second.stderr

rig.stores["london"].kill()
rig.store.kill()
rig.say("places", "promote", SYDNEY, "--accept-loss")
is_copied = "imported" in rig.execute("export", f"--bucket={SYDNEY}").stdout
verdict(
    first.returncode or took > 30 or not is_told or not is_copied,
    f"it took {took:.0f} s; the operator is told: {is_told}; Sydney has the row: {is_copied}",
)
