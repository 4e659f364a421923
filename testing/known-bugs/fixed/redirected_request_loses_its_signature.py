"""A request that the store redirects with 307 to another of its addresses is signed for that one.

Amazon S3 answers so, with `TemporaryRedirect`. CONTROL=1 sends no redirect.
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
