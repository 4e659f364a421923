"""A set has a member. While gathering stalls, one write adds it again, and the next removes it
with `if_exists`. The member is gone, and `changes` had no line for that, since such a remove is
not applied within its tide (D6b). CONTROL=1 leaves out `if_exists`."""

import json

from _faults import CONTROL, start_gatherer, stop_gathering
from launcher import DATABASE_URL
from rig import Rig, op, premise, verdict

rig = Rig(limit=120)
rig.init("--history=1h")
start_gatherer(rig)
replica = rig.replica("r").ready(60)


def write(*ops):
    body = {"ops": list(ops), "if_exists": not CONTROL}
    premise(replica.api("POST", "/v1/write", body)[0] == 200, "a write is saved")


keys = [f"k{n}" for n in range(10)]
held = {key: op("add", key, "tags", member="held") for key in keys}
first = [op("set", key, "v", value=1) for key in keys] + list(held.values())
premise(replica.write(*first)[0] == 200, "the rows")
rig.execute("snapshot", "create", "--bucket", DATABASE_URL, "before", check=True)
premise(replica.get(keys[0], "pull=strong")[0] == 200, "the replica has that tide")
stop_gathering(rig)
for key in keys:
    write(held[key])
    write(held[key] | {"op": "remove"})
rig.fault("all")

has_member = dict.fromkeys(keys, True)
for line in map(json.loads, rig.cli("changes", "--from=before", check=True).stdout.splitlines()):
    if "add" in line or "remove" in line:
        has_member[line["key"]] = "remove" not in line
premise(not any(replica.get(key)[1]["row"]["sets"] for key in keys), "no row has the member")
wrong = [key for key in keys if has_member[key]]
verdict(wrong, f"by `changes`, {len(wrong)} of {len(keys)} rows still have the member: {wrong}")
