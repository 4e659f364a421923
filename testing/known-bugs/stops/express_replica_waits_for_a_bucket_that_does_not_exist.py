"""With a wrong name or no right to a directory bucket, a replica never exits, and blames the
network.

Promise: a wrong URL or wrong credentials are `Misconfigured` (crates/bucket/src/error.rs). With an
ordinary bucket a server then exits at once, and says "check the URL" or "refuses these
credentials". S3 gives those errors for a directory bucket in answer to `CreateSession`, as 404
`NoSuchBucket` and 403 `AccessDenied`:
https://docs.aws.amazon.com/AmazonS3/latest/API/API_CreateSession.html

Cause: `Sessions::create` (crates/bucket/src/client/express.rs) makes every refusal a `Generic`
error, and its request does not pass `pool::answer`. So both become `Unreachable`.

CONTROL=1 gives the same answers for an ordinary bucket.
"""

import os

from _stores import s3_error
from proxy import Proxy
from rig import Rig, premise, until, verdict

suffix = "" if os.environ.get("CONTROL") else "--use1-az4--x-s3"
asked = set()


def serve(request, _):
    is_missing = request.path.startswith("/misspelt")
    asked.add(is_missing)
    return s3_error(404, "NoSuchBucket") if is_missing else s3_error(403, "AccessDenied")


rig = Rig("none", limit=90)
rig.variables |= Proxy(rig, serve).env
nodes = [rig.replica(name, bucket=f"s3://{name}{suffix}/db") for name in ("misspelt", "denied")]
until(lambda: all(it.process.poll() is not None for it in nodes), 20)
premise(len(asked) == 2, "both replicas ask the store")
for node in nodes:
    print(node.name, node.process.poll(), node.log.read_text().strip().splitlines()[-1][:500])
waiting = [it.name for it in nodes if it.process.poll() is None]
verdict(waiting, f"still running after 20 s: {waiting}")
