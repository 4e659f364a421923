"""While a quorum's bucket is being replaced, another answers half a second late, and anyone writes.
An `export` that begins during the move never ends, even long after the move has, and says nothing.
One that begins after the move takes under 20 s. `snapshot create` hangs likewise.
[Q6, O1; moves.md: "`export`, `verify` and `snapshot create` work" during a move]

Cause: `Listing::list` (crates/admin/src/store/end.rs) gives no bound if `is_across_move`, and a
store stays so once the move has ended. So the walk follows the gatherer for ever, as in
`commands_never_end_beside_a_slightly_slow_bucket.py`.

`DELAY_MS=1500` shows it too. CONTROL=1 leaves the delay out."""

import os
import subprocess
import time

from _quorum import URLS, Quorum, say
from _three import CONTROL, counting
from rig import premise, until, verdict

PATIENCE = 50
PLACES = "us-east=s3://test/db", "london=s3://london-2/db", "sydney=s3://sydney/db"

q = Quorum(limit=240)
premise(until(q.start("compactor", "c", "us-east").gathers, 60), "the compactor gathers")
replica = q.start("replica", "r", "london").ready(60)
writers = [counting(replica, "k", gap=0.02) for _ in range(2)]
if not CONTROL:
    q.fault_at("sydney", delay_ms=int(os.environ.get("DELAY_MS", 500)))
time.sleep(4)


def begin(*words):
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    command = [q.program, *words, "--bucket", URLS]
    return subprocess.Popen(command, env=q.environment("us-east.command"), **quiet)


move, exports = begin("places", "set", *PLACES), []
try:
    while move.poll() is None:
        exports.append(begin("export"))
        until(lambda: move.poll() is not None, 8)
    premise(move.returncode == 0, "the move ends")
    say("the move has ended")
    until(lambda: all(it.poll() is not None for it in exports), PATIENCE)
    codes = [it.poll() for it in exports]
finally:
    for process in move, *exports:
        process.kill()
premise(not any(codes), f"no export fails: {codes}")
verdict(None in codes, f"the exports' exit codes, {PATIENCE} s after the move at most: {codes}")
