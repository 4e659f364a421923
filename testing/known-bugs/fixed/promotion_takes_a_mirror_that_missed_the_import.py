"""A mirror that lacks the imported rows must not be promoted as if it had them.

An earlier release leaves that state, and so does an import that is killed after its swap.

CONTROL=1 imports nothing, and the promotion must then succeed.
"""

import os
import subprocess
import threading
import time

from _places import HOME, LONDON, Places, save
from losing import is_manifest_copy
from proxy import Proxy
from rig import premise, verdict

rig = Places(limit=120)
rig.init()
rig.must("places", "set", HOME, LONDON)
file, swapped = rig.folder / "rows.jsonl", threading.Event()
file.write_text('{"table":"t","key":"imported","counters":{"n":1}}\n')


def rule(request, forward):
    is_copy = request.method == "PUT" and is_manifest_copy(request.key)
    return swapped.set() if is_copy else forward()


if not os.environ.get("CONTROL"):
    command = rig.program, "import", f"--bucket={HOME}", file
    importer = subprocess.Popen(command, env=rig.environment() | Proxy(rig, rule).env)
    swapped.wait(30)
    importer.kill()
    importer.wait()
    premise("imported" in rig.execute("export", f"--bucket={HOME}").stdout, "the row is imported")

save(rig.replica("a").ready(), "later", 40)
time.sleep(1)
for node in rig.nodes:
    if node is not rig.stores["london"]:
        node.kill()
done = rig.say("places", "promote", LONDON, "--accept-loss")
if os.environ.get("CONTROL"):
    verdict(done.returncode, "nothing was imported")
is_refused = done.returncode and "rows that were imported" in done.stderr
verdict(not is_refused, "the mirror lacks the imported row")
