"""A delayed write with a dated key must not bring back a row in a restored database (rule W10a).

One row is deleted before the snapshot that the restore begins with, and one in a later tide."""

import time

from _faults import save, start_gatherer, strong_rows
from rig import Rig, op, premise, until, verdict

RESTORED = "--bucket=s3://test/restored"


def delete(row):
    premise(a.write(op("delete", row))[0] == 200, f"{row} is deleted")
    return a.get(row, "pull=strong")[1]["version"]["tide"]


rig = Rig("none", limit=240)
rig.init("--snapshot-every=1s", "--history=1h")
start_gatherer(rig)
a = rig.replica("a").ready(60)
save(a, "kept")
born = int(time.time())
time.sleep(4)
tide = delete("early")
premise(until(lambda: rig.status()["snapshot"]["tide"] >= tide, 60), "a snapshot has the delete")
rig.cli("restore", f"--at=tide:{delete('late')}", "--into=s3://test/restored", check=True)
b = rig.spawn("replica", "b", "us-east", RESTORED, "--name=b", "--region=us-east").ready(60)


def send(row):
    key = {"Idempotency-Key": f"tidemark:{born}.{row}"}
    return b.api("POST", "/v1/write", {"ops": [op("incr", row, "n", by=1)]}, headers=key)[0]


answers = [
    until(lambda row=row: (it := send(row)) < 500 and it, 30) for row in ("early", "late", "new")
]
shown = strong_rows(b)
premise(shown is not None, "a strong read")
verdict(answers != [409, 409, 200] or shown != {"kept", "new"}, f"{answers}, and the rows {shown}")
