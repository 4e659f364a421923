"""`export --to` and `CreateSession` follow a redirect to any server, and send the session token
along.

Promise: "A redirect is followed only if it is a 307 or 308 to the same object at another address.
Another server gets the request only if it would show no secret" (docs/stores.md, "Gateways and
proxies").

Cause: only the pool has that rule (crates/bucket/src/client/pool/redirect.rs). `UserFileConnector`
(pool/answer/user_file.rs) and `Sessions` (express.rs) use `reqwest`, which by default follows ten
redirects of any kind: https://docs.rs/reqwest/latest/reqwest/redirect/index.html . For another host
it drops `Authorization`, but not `x-amz-security-token`, nor the customer's key for encryption. So
those reach the other server. And S3's own 307, even with a lasting key, is followed with no
signature, and so fails: fixed/redirected_request_loses_its_signature.py has that for the pool.
rclone had the same leak: https://github.com/rclone/rclone/pull/9465

Both servers are proxies of this script. CONTROL=1 redirects the same way for `status`, which uses
the pool."""

import base64
import os

from _stores import s3_error
from proxy import Proxy
from rig import Rig, op, premise, verdict

SECRETS = [
    "x-amz-security-token",
    "x-amz-s3session-token",
    "x-amz-server-side-encryption-customer-key",
]
redirected, arrived, wrong = [], [], []


def redirect(request, forward):
    if request.path.startswith("/test/db") or request.path.startswith("/test?"):
        return forward()
    redirected.append(request.path)
    return s3_error(307, "TemporaryRedirect", location=other.env["AWS_ENDPOINT_URL"] + request.path)


def note(request, forward):
    arrived.append(request.headers)
    return forward() if "authorization" in request.headers else s3_error(403, "AccessDenied")


rig = Rig("none", limit=200)
rig.init()
rig.compactor("c")
premise(rig.replica("a").ready().write(op("set", "k", "v", value=1))[0] == 200, "a write is saved")
other = Proxy(rig, note)
rig.variables |= Proxy(rig, redirect).env
token = {"AWS_SESSION_TOKEN": "made-up"}
key = {
    "AWS_SERVER_SIDE_ENCRYPTION": "sse-c",
    "AWS_SSE_CUSTOMER_KEY_BASE64": base64.b64encode(bytes(32)).decode(),
}
backup = "export", "--bucket=s3://test/db", "--to=s3://backups/monday.jsonl"
session = "status", "--bucket=s3://freight--use1-az4--x-s3/db"
if os.environ.get("CONTROL"):
    backup = session = "status", "--bucket=s3://backups/db"
for name, words, variables in [
    ("a backup with a token", backup, token),
    ("a backup with a customer's key", backup, key),
    ("a backup with a lasting key", backup, {}),
    ("a session of S3 Express", session, token),
]:
    redirected.clear(), arrived.clear()
    rig.execute(*words, variables=variables)
    premise(redirected, f"{name} is redirected")
    shown = [it for it in SECRETS if any(it in headers for headers in arrived)]
    if shown or any("authorization" not in it for it in arrived):
        wrong.append(f"{name}: {shown[0] if shown else 'unsigned'}")
verdict(wrong, f"the other server got: {wrong}")
