"""With virtual-hosted requests and an endpoint that ends in `/`, a backup silently lacks saved
writes.

Promise: an export includes every write that was saved before it began, or else fails
(docs/runbook/recovery.md). A URL with a part that would be misread is refused (docs/stores.md), and
`init` refuses a store on which a LIST cannot work.

Cause: with `AWS_VIRTUAL_HOSTED_STYLE_REQUEST`, `object_store` appends `/KEY` to the endpoint as it
is. It trims the slash only for path-style requests, as does `DirectoryBucket::of`, and
`check_endpoint` (crates/bucket/src/client/connect.rs) lets it pass. S3 takes `//db/manifest` for
the key `/db/manifest`: https://github.com/cognitect-labs/aws-api/issues/126 . Listings and bulk
deletes name `db/...`, so every listing is empty and nothing is deleted. `init`
(crates/bucket/src/init.rs) never lists an object that it has stored, so it accepts this. The first
replica saves writes, and `verify` finds all intact. But a second replica never joins, and `export`
misses the writes that are in no tide.

The bucket is called `127`, so that 127.0.0.1 counts as its own host. A refusal by `init` passes.
CONTROL=1 leaves the slash out.
"""

import json
import os

import proxy
from rig import Rig, call, op, premise, until, verdict

URL = "s3://127/db"


class KeepsSlashes(proxy.Handler):
    def parse_request(self):
        is_valid = super().parse_request()
        if is_valid:
            self.path = self.requestline.split()[1]
        return is_valid


def serve(request, forward):
    path, mark, query = request.path.partition("?")
    # The development store needs a first folder with a name. No listing asks for such a key.
    key = "/unnamed" + path[1:] if path.startswith("//") else path.rstrip("/")
    request.path = f"/test{key}{mark}{query}"
    return forward()


proxy.Handler = KeepsSlashes
rig = Rig("none", limit=120)
endpoint = proxy.Proxy(rig, serve).env["AWS_ENDPOINT_URL"] + (
    "" if os.environ.get("CONTROL") else "/"
)
rig.variables |= {"AWS_ENDPOINT_URL": endpoint, "AWS_VIRTUAL_HOSTED_STYLE_REQUEST": "true"}
if (made := rig.execute("init", "--bucket", URL)).returncode:
    premise(not os.environ.get("CONTROL"), f"init works: {made.stderr}")
    verdict(False, f"init refuses the endpoint: {made.stderr.strip()}")
compactor = rig.spawn("compactor", "c", "us-east", f"--bucket={URL}", "--name=c")
a = rig.replica("a", bucket=URL).ready()


def save(count):
    for _ in range(count):
        premise(a.write(op("incr", "k", "n", by=1))[0] == 200, "a write is saved")


save(5)
b = rig.replica("b", bucket=URL)
has_joined = bool(until(lambda: call(b.port, "GET", "/readyz")[0] == 200, 10))
b.kill()
compactor.kill()
save(3)
a.kill()
verified, exported = (rig.execute(it, "--bucket", URL) for it in ("verify", "export"))
found = sum(json.loads(line)["counters"]["n"] for line in exported.stdout.splitlines())
verdict(
    not has_joined or (exported.returncode == 0 and found != 8),
    f"export exits {exported.returncode} with {found} of 8 saved writes; "
    f"verify exits {verified.returncode}; a second replica has joined: {has_joined}",
)
