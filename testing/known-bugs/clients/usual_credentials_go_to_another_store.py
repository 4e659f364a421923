"""A mirror is given only an endpoint. Its server gets the home's key id, a signature and the
session token, though not the secret key. docs/places.md admits it (M11).

Cause: `Variables::among` in crates/bucket/src/client/variables.rs overrides the endpoint and the
credentials separately. CONTROL=1 gives the mirror its own key."""

import os

from proxy import Proxy
from rig import Node, Rig, verdict

rig = Rig("none", limit=90)
rig.variables["AWS_SESSION_TOKEN"] = "dummy-token-of-the-home"
rig.init()
other = Node(rig, "store", "other", "local", rig.ports.claim(), "--latency=none")
rig.nodes.append(other.start())
other.ready()
seen = []
front = Proxy(rig, lambda request, forward: (seen.append(request.headers), forward())[1])
front.store_port = other.port
own = {"AWS_ENDPOINT_URL": front.env["AWS_ENDPOINT_URL"]}
if os.environ.get("CONTROL"):
    own |= {"AWS_ACCESS_KEY_ID": "local.own", "AWS_SECRET_ACCESS_KEY": "own"}
rig.variables |= {f"TIDEMARK_PLACE_LONDON_{name}": value for name, value in own.items()}
done = rig.execute("places", "set", "us-east=s3://test/db", "london=s3://london/db")
sent = sum(it.get("x-amz-security-token") == "dummy-token-of-the-home" for it in seen)
verdict(
    sent, f"exit {done.returncode}; {sent} of {len(seen)} requests had the home's session token"
)
