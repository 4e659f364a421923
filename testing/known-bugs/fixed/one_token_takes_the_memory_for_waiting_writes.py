"""While tides are late, one limited token's large writes must not get another's refused (S7).

CONTROL=1 makes the first token's writes small.
"""

from concurrent.futures import ThreadPoolExecutor

from _access import ask
from _faults import CONTROL, start_gatherer
from rig import Rig, op, premise, verdict

rig = Rig("none", limit=120)
rig.init()
start_gatherer(rig)
tokens = rig.folder / "tokens"
tokens.write_text("write greedy prefix=greedy\nwrite modest prefix=modest\n")
a = rig.replica("a", "us-east", f"--token-file={tokens}", "--memory=128MiB").ready()


def write(token, rows):
    ops = [op("set", f"{token}{n}", "v", value="x" * 60_000) for n in range(rows)]
    return ask(a, token, "/v1/write", {"ops": ops})[0]


premise(write("modest", 40) == 200, "such a write is saved")
rig.fault("a", cut="drop", only="reads")
with ThreadPoolExecutor(4) as pool:
    list(pool.map(write, ["greedy"] * 24, [1 if CONTROL else 30] * 24))
status = write("modest", 40)
verdict(status == 429, f"the other token's write got {status}")
