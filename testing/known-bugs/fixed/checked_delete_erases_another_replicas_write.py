"""`delete --prefix` erases no plain write that a far replica saves while it runs, and a write with
`if_exists` brings no row back. `revert --delete-new` sends the same deletes."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _faults import start_gatherer
from rig import BIN, Rig, op, premise, verdict

rig = Rig(limit=120)
rig.init()
start_gatherer(rig)
near, far = rig.replica("near").ready(60), rig.replica("far", "sydney").ready(60)
keys = [f"row{n:03}" for n in range(200)]
premise(near.write(*[op("set", key, "old", value=1) for key in keys])[0] == 200, "the rows")
premise(far.get(keys[0], "pull=strong")[0] == 200, "the far replica has the rows")


def write(number):
    time.sleep(0.01 * number)
    body = {"ops": [op("set", keys[number], "new", value=1)], "if_exists": number % 2 == 1}
    return far.api("POST", "/v1/write", body)[0] == 200


command = [BIN, "delete", "t", "--prefix=row", "--yes", f"--url={near.url}"]
with subprocess.Popen(command, env=rig.environment()) as deleting, ThreadPoolExecutor(200) as pool:
    time.sleep(0.5)
    saved = list(pool.map(write, range(len(keys))))
status, answer = near.api("GET", "/v1/tables/t/rows?limit=1000&pull=strong")
premise(deleting.returncode == 0 and status == 200, "the command ends well")
rows = {row["key"]: row["registers"] for row in answer["rows"]}
gone = [
    key for key, is_saved in zip(keys[::2], saved[::2], strict=True) if is_saved and key not in rows
]
revived = [key for key in keys[1::2] if rows.get(key) == {"new": 1}]
verdict(gone or revived, f"{len(gone)} saved writes are gone, and {len(revived)} rows came back")
