"""`delete --prefix` and `revert --delete-new` erase no write with `if_exists` that a far replica
saves meanwhile. Such a write keeps its whole row, or is refused. No command shows the intents."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _faults import start_gatherer
from launcher import DATABASE_URL
from rig import BIN, Rig, op, premise, verdict

rig = Rig(limit=180)
rig.init("--history=1h")
start_gatherer(rig)
near, far = rig.replica("near").ready(60), rig.replica("far", "sydney").ready(60)
premise(near.write(op("incr", "other", "n", by=1))[0] == 200, "a first write")
rig.execute("snapshot", "create", "--bucket", DATABASE_URL, "before", check=True)


def write(number, key):
    time.sleep(0.025 * number)
    body = {"ops": [op("set", key, "new", value=1)], "if_exists": True}
    return far.api("POST", "/v1/write?timeout_ms=20000", body, 30)[0]


def find_wrong(prefix, *command):
    keys = [f"{prefix}{n:03}" for n in range(200)]
    premise(near.write(*[op("set", key, "old", value=1) for key in keys])[0] == 200, "the rows")
    premise(far.get(keys[0], "pull=strong")[0] == 200, "the far replica has the rows")
    command = [BIN, *command, f"--prefix={prefix}", f"--url={near.url}"]
    with subprocess.Popen(command, env=rig.environment()) as job, ThreadPoolExecutor(200) as pool:
        answers = dict(zip(keys, pool.map(write, range(200), keys), strict=True))
    status, page = near.api("GET", f"/v1/tables/t/rows?prefix={prefix}&limit=1000&pull=strong")
    premise(job.returncode == 0 and status == 200, "the command ends well")
    premise({200, 409} <= set(answers.values()), "some writes come first, and some come last")
    rows = {row["key"]: row["registers"] for row in page["rows"]}
    # A write that was saved before the command began is deleted with its row.
    first = min(rows, default=keys[0])
    saved = [key for key in keys if key >= first and answers[key] == 200]
    gone = [key for key in saved if rows.get(key) != {"old": 1, "new": 1}]
    return gone + [key for key in rows if answers[key] != 200]


bucket = f"--bucket={DATABASE_URL}"
wrong = find_wrong("a", "delete", "t", "--yes")
wrong += find_wrong("b", "revert", bucket, "--at=before", "--table=t", "--delete-new", "--apply")
shown = [rig.cli("changes", "--from=before"), rig.cli("export"), rig.cli("verify")]
has_intents = any(it.returncode or '"!"' in it.stdout for it in shown)
errors = "".join(it.stderr for it in shown if it.returncode)
verdict(wrong or has_intents, f"{errors}{len(wrong)} rows are wrong; intents show: {has_intents}")
