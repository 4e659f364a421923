"""Snapshots before, among and after rebuilt tides serve `changes` and `revert`."""

import json

from _faults import save, settle, start_gatherer, strong_rows, tides_and_copies
from losing import kill_all, lose, repair
from rig import Rig, op, premise, until, verdict

ROWS = ["w", "x", "y", "z"]


def snapshot_after(row):
    save(replica, row)
    version = until(lambda: replica.get(row, "pull=strong")[1].get("version"), 30)
    rig.execute("snapshot", "create", "--bucket=s3://test/db", row, check=True)
    return premise(version, "a strong read")["tide"]


def keys(*flags):
    done = rig.cli("changes", *flags)
    found = [json.loads(it)["key"] for it in done.stdout.splitlines()]
    return None if done.returncode else [it for it in found if it in ROWS]


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m", "--history=1h")
start_gatherer(rig)
replica = rig.replica("a").ready(60)
settle(replica)
tides = {row: snapshot_after(row) for row in ROWS}
kill_all(rig)
lose(rig, *tides_and_copies(rig, tides["w"] + 1, tides["y"]))
premise(repair(rig).returncode == 0, "the repair succeeds")
listed = [(keys("--from=tide:1", f"--to={it}"), keys(f"--from={it}")) for it in ROWS]
expected = [(ROWS[:it], ROWS[it:]) for it in (1, 2, 3, 4)]

rig.compactor("new")
replica = rig.replica("b").ready(60)
premise(replica.write(op("delete", "w"))[0] == 200, "the delete is saved")
rig.cli("revert", "--at=x", "--table=t", "--url", replica.url, "--apply", "--delete-new")
left = strong_rows(replica)
verdict(listed != expected or left != {"before", "x"}, f"listed {listed}; revert leaves {left}")
