"""Two first loads of one file at once count twice, if their tokens have different limits.

Promise O19: a load counts nothing twice.

Cause: both find no counter in `survey` (crates/bulk/src/load/survey.rs), and their increments are
then kept apart only by idempotency keys, which such tokens do not share.

CONTROL=1 gives both loads the same token.
"""

import json
import os
from concurrent.futures import ThreadPoolExecutor

from rig import Rig, premise, verdict

ROWS, ADMIN, TEAM = 200, "a" * 32, "b" * 32
rig = Rig("standard", limit=120)
rig.init()
tokens = rig.folder / "tokens"
tokens.write_text(f"admin {ADMIN} name=ops\nwrite {TEAM} name=team table=t\n")
tokens.chmod(0o600)
rig.compactor("c")
replica = rig.replica("a", "us-east", f"--token-file={tokens}").ready()
file = rig.folder / "stock.csv"
file.write_text("id,n\n" + "".join(f"k{number},5\n" for number in range(ROWS)))


def load(token):
    flags = f"--url={replica.url}", "--format=csv", "--table=t", "--key=id", "--counter=n"
    return rig.execute("load", *flags, file, variables={"TIDEMARK_TOKEN": token})


with ThreadPoolExecutor(2) as pool:
    done = list(pool.map(load, [ADMIN, ADMIN if os.environ.get("CONTROL") else TEAM]))
premise(any(it.returncode == 0 for it in done), "a load succeeds")
rows = [json.loads(line) for line in rig.cli("export", check=True).stdout.splitlines()]
wrong = sum(row["counters"]["n"] != 5 for row in rows)
verdict(wrong > 0, f"{wrong} of {ROWS} counters are doubled")
