"""An import that is killed at its end has imported its rows, and leaves `verify` failing.

docs/files.md says of an interrupted import: "Nothing was imported." A second run is refused, and
says to create a new database. No row is lost.

Cause: `import` (crates/admin/src/import/mod.rs) stores the manifest's copy after the swap, and
`Claim::make` refuses the second run without storing it.

CONTROL=1 kills the import at its first file.
"""

import os
import subprocess
import threading

from launcher import DATABASE_URL
from losing import is_manifest_copy
from proxy import Proxy
from rig import Rig, premise, verdict

rig = Rig("none", limit=90)
rig.init()
file = rig.folder / "rows.jsonl"
file.write_text('{"table":"t","key":"k","counters":{"n":1}}\n')
reached = threading.Event()


def rule(request, forward):
    is_file = request.key.startswith("snapshots/")
    is_chosen = is_file if os.environ.get("CONTROL") else is_manifest_copy(request.key)
    is_last = request.method == "PUT" and is_chosen
    return reached.set() if is_last else forward()


command = rig.program, "import", f"--bucket={DATABASE_URL}", file
first = subprocess.Popen(command, env=rig.environment() | Proxy(rig, rule).env)
has_reached = reached.wait(30)
first.kill()
first.wait()
premise(has_reached, "the import gets that far")
again, verified = rig.cli("import", file), rig.cli("verify")
verdict(verified.returncode, again.stdout + again.stderr + verified.stdout + verified.stderr)
