"""While one bucket of a quorum answers 1.5 s late, and the database takes writes, `changes`,
`revert` and `export --at tide:N` end. Their walk must not fall behind the gatherer. [Q6, H8]

Control: CONTROL=1 leaves the delay out."""

import subprocess
import time

from _quorum import URLS, Quorum, say
from _three import CONTROL, counting
from rig import premise, verdict

PATIENCE = 100

q = Quorum("--history=1h", limit=175)
q.start("compactor", "c1", "us-east")
q.start("compactor", "c2", "london")
replica = q.start("replica", "r", "london").ready(60)
writers = [counting(replica, "k", gap=0.02) for _ in range(2)]
time.sleep(3)
version = f"tide:{replica.get('k')[1]['version']['tide']}"
if not CONTROL:
    q.fault_at("sydney", delay_ms=1500)
time.sleep(8)

commands = {
    words[0]: subprocess.Popen(
        [q.program, *words, "--bucket", URLS],
        env=q.environment(f"us-east.{words[0]}"),
        stdout=subprocess.DEVNULL,
    )
    for words in (
        ["changes", "--from", version],
        ["export", "--at", version],
        ["revert", "--at", version, "--table", "t", "--url", replica.url],
    )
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
