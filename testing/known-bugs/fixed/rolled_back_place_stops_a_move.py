"""A move ends although a place that stays is rolled back during it, and that place is replaced.

`places set` must leave out an unsound place, whose listings fail (rule Q29a). Nothing else ends
the move, and the compactor replaces no place during one. CONTROL=1 rolls nothing back."""

import subprocess
import time

from _faults import CONTROL, save
from _quorum import URLS, Quorum, say
from rig import premise, until, verdict

q = Quorum("--retire-after=20s")
premise(until(q.start("compactor", "c", "us-east").gathers, 60), "the compactor gathers")
save(q.start("replica", "w", "us-east").ready(60), "before")
q.store_call("sydney", "POST", "backup")

move = ["places", "set", "--bucket", URLS, *URLS.replace("london/db", "london/new").split(",")]
command = subprocess.Popen([q.program, *move], env=q.environment())
has_begun = until(lambda: "has not ended" in q.cli("status").stdout, 60)
command.kill()
premise(has_begun, "the move begins")
if not CONTROL:
    q.store_call("sydney", "POST", "rollback")

time.sleep(15)
for step in (move, ["repair", "--accept-loss", "--bucket", URLS], move):
    done = q.execute(*step)
    say(step[0], "exits with", done.returncode, done.stderr[:200])
is_spare = until(lambda: "survives the loss" in q.cli("status").stdout, 45, 1)
verdict(not is_spare, f"a place can be spared again: {bool(is_spare)}")
