"""What deploy/policies/replica.json allows is enough to destroy the database (S6).

A proxy enforces that policy. Through it, a client overwrites the manifest, the snapshot, the tides
and their copies, and deletes the segments. CONTROL=1 enforces reader.json."""

import json
from fnmatch import fnmatch

from _faults import CONTROL, settle, start_gatherer
from launcher import DATABASE, ROOT
from losing import is_in_log, kill_all, repair
from proxy import Answer, Proxy
from rig import Rig, call, verdict

ACTIONS = {"GET": "s3:GetObject", "PUT": "s3:PutObject", "DELETE": "s3:DeleteObject"}
policy = ROOT / "deploy/policies" / ("reader.json" if CONTROL else "replica.json")


def enforce(request, forward):
    resource = f"arn:aws:s3:::BUCKET/PREFIX/{request.key}"
    effects = {
        rule["Effect"]
        for rule in json.loads(policy.read_text())["Statement"]
        if ACTIONS[request.method] in rule["Action"]
        and any(fnmatch(resource, pattern) for pattern in rule["Resource"])
    }
    return forward() if effects == {"Allow"} else Answer(403)


rig = Rig("none", limit=240)
rig.init()
start_gatherer(rig)
settle(rig.replica("a").ready(60))
kill_all(rig)

port, keys, harmed = Proxy(rig, enforce).server_port, rig.listing(), 0
for key in keys:
    method, body = ("DELETE", None) if is_in_log(key) else ("PUT", b"nothing")
    harmed += call(port, method, f"/{DATABASE}/{key}", body)[0] in (200, 204)
repair(rig)
is_gone = '"before"' not in rig.cli("export").stdout
verdict(harmed and is_gone, f"{harmed} of {len(keys)} objects harmed; the row is gone: {is_gone}")
