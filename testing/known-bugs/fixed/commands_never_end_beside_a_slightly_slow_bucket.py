"""While one bucket of a quorum answers half a second late, and the database takes writes, `export`,
`verify` and `snapshot create` end. Their walk must not follow the gatherer for ever.
[Q6, O1, O3, H7, H8]

Control: CONTROL=1 leaves the delay out."""

import subprocess
import time

from _quorum import URLS, Quorum, say
from _three import CONTROL, counting
from rig import premise, verdict

PATIENCE = 100

q = Quorum(limit=175)
q.start("compactor", "c1", "us-east")
q.start("compactor", "c2", "london")
replica = q.start("replica", "r", "london").ready(60)
writers = [counting(replica, "k", gap=0.02) for _ in range(2)]
if not CONTROL:
    q.fault_at("sydney", delay_ms=500)
time.sleep(8)

commands = {
    " ".join(words): subprocess.Popen(
        [q.program, *words, "--bucket", URLS],
        env=q.environment(f"us-east.{words[0]}"),
        stdout=subprocess.DEVNULL,
    )
    for words in (["export"], ["verify"], ["snapshot", "create"])
}
began = time.time()
try:
    while commands and time.time() - began < PATIENCE:
        time.sleep(0.5)
        for name, process in list(commands.items()):
            if process.poll() is not None:
                say(f"{name} ends with {process.returncode} after {time.time() - began:.0f} s")
                premise(commands.pop(name).returncode == 0, f"{name} does not fail")
finally:
    for process in commands.values():
        process.kill()
statuses = [status for it in writers for _, _, (status, _) in it.stop()]
premise(statuses.count(200) > 0.9 * len(statuses), "the database takes writes")
verdict(bool(commands), f"still running after {PATIENCE} s: {list(commands)}")
