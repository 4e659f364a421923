"""With a replica's credentials, a thief makes the compactor copy the rows to the thief's bucket.

The thief runs `places set` through a proxy that enforces deploy/policies/replica.json on the home.
The compactor's own role is broad. journal/stolen-credentials.md has the designs for a fix.
CONTROL=1 enforces reader.json."""

import json
from fnmatch import fnmatch

from _faults import CONTROL, settle
from launcher import DATABASE, DATABASE_URL, ROOT
from proxy import Answer, Proxy
from rig import Rig, call, verdict

ACTIONS = {"PUT": "s3:PutObject", "DELETE": "s3:DeleteObject", "POST": "s3:DeleteObject"}
policy = ROOT / "deploy/policies" / ("reader.json" if CONTROL else "replica.json")


def enforce(request, forward):
    # A thief would leave out the command's test of the store, which changes nothing.
    is_test = "/scratch/" in request.path or b"/scratch/" in request.body[:1000]
    if request.method not in ACTIONS or request.path.startswith("/thief") or is_test:
        return forward()
    resource = "arn:aws:s3:::BUCKET/PREFIX" + request.path.removeprefix(f"/{DATABASE}")
    effects = {
        rule["Effect"]
        for rule in json.loads(policy.read_text())["Statement"]
        if ACTIONS[request.method] in rule["Action"]
        and any(fnmatch(resource, pattern) for pattern in rule["Resource"])
    }
    return forward() if effects == {"Allow"} else Answer(403)


rig = Rig("none", limit=240)
rig.init()
rig.compactor("c")
settle(rig.replica("a").ready(60))
places = f"us-east={DATABASE_URL}", "elsewhere=s3://thief/db"
done = rig.execute("places", "set", *places, variables=Proxy(rig, enforce).env)
listing = call(rig.store_port, "GET", "/thief?list-type=2&prefix=db/snapshots/")[1]
copied = listing.count(b"<Key>")
verdict(copied, f"the thief's bucket has {copied} files; {done.stderr.strip()}")
