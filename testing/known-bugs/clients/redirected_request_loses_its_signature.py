"""A store that checks signatures answers 307, with the same object at another of its addresses, as
Amazon S3 does ("Request redirection and the REST API": `TemporaryRedirect`, "Please re-send this
request to the specified temporary endpoint"). Tidemark sends the request there with no signature,
gets 403, and reports that the bucket refuses its credentials. Every write fails.

Promise T3 (docs/stores.md, Gateways and proxies): a 307 or 308 to the same object at another
address is followed. That works only on a store that checks no credentials, such as the development
store.

Cause: `Client::call` in crates/bucket/src/client/pool/mod.rs signs once, before `Client::send`
follows redirects, and `redirect::follow` removes `Authorization` for another origin. Nothing signs
again. An error that names the redirect would be right too, if the document said so.

CONTROL=1 sends no redirect.
"""

import os

from _stores import s3_error, sender
from proxy import Proxy
from rig import Rig, op, premise, verdict

unsigned = []


def needs_signature(request, forward):
    if sender(request):
        return forward()
    unsigned.append(request.path)
    return s3_error(403, "AccessDenied")


def redirect(request, _):
    return s3_error(
        307, "TemporaryRedirect", location=second.env["AWS_ENDPOINT_URL"] + request.path
    )


rig = Rig("none", limit=90)
rig.init()
first, second = Proxy(rig, needs_signature), Proxy(rig, needs_signature)
rig.variables |= first.env
rig.compactor("c")
replica = rig.replica("a").ready()
premise(replica.write(op("incr", "k", "n", by=1))[0] == 200, "a write is saved")

if not os.environ.get("CONTROL"):
    first.rule = redirect
saved = sum(replica.write(op("incr", "k", "n", by=1))[0] == 200 for _ in range(3))
print(rig.cli("status").stderr.strip()[:200])
verdict(
    unsigned,
    f"{len(unsigned)} requests were sent with no signature; {saved} of 3 writes were saved",
)
