"""A mirror that has missed an import is not promoted, however long after it the first start came.

CONTROL=1 imports nothing, and the promotion must then succeed.
"""

import os
import time

from _places import HOME, LONDON, Places, save
from rig import verdict

CONTROL = os.environ.get("CONTROL")
rig = Places()
rig.init("--remember=10s")
rig.must("places", "set", HOME, LONDON)
rig.control("london", "POST", "backup")
if not CONTROL:
    line = '{"table":"t","key":"imported","counters":{"n":1}}\n'
    rig.must("import", f"--bucket={HOME}", "-", stdin=line)
rig.control("london", "POST", "rollback")
time.sleep(15)

save(rig.replica("a").ready(), "later", 40)
time.sleep(1)
for node in rig.nodes:
    if node is not rig.stores["london"]:
        node.kill()
done = rig.say("places", "promote", LONDON, "--accept-loss")
if CONTROL:
    verdict(done.returncode, "nothing was imported")
is_refused = done.returncode and "rows that were imported" in done.stderr
verdict(not is_refused, "the mirror lacks the imported row")
