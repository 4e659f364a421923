"""A gateway in front of Azure serves its maintenance page, with status 200 and an ETag, as a web
server does for any file. `export --to az://…` says that the backup is written, and exits with 0.
Nothing is stored.

Promise T3 (docs/stores.md, Gateways and proxies): such a page never passes for an answer of the
store; "stored" needs an answer with no body. Also docs/files.md: a file appears only once it is
whole.

Cause: `Address::open_object` in crates/bucket/src/client/connect.rs builds a plain `object_store`
client, without the checks in `pool/answer`. For Azure that accepts any 2xx for Put Block, and any
2xx with an ETag for Put Block List. `Upload::finish` in crates/admin/src/user_file/object.rs does
not look at the object.

CONTROL=1 serves no page.
"""

import base64
import os

from proxy import Answer, Proxy
from rig import Rig, op, premise, verdict

blocks, stored = [], []


def azure_behind_a_gateway(request, _):
    if not os.environ.get("CONTROL"):
        headers = {"content-type": "text/html", "etag": '"65a1-2b"'}
        return Answer(200, headers, b"<html><h1>Down for maintenance</h1></html>\n")
    if "comp=blocklist" in request.path:
        stored.append(b"".join(blocks))
    elif request.method == "PUT":
        blocks.append(request.body)
    return Answer(201, {"etag": '"0x8D"', "x-ms-request-id": "0"})


rig = Rig("none", limit=90)
rig.init()
rig.compactor("c")
premise(rig.replica("a").ready().write(op("incr", "k", "n", by=1))[0] == 200, "a write is saved")
variables = {
    "AZURE_STORAGE_ENDPOINT": Proxy(rig, azure_behind_a_gateway).env["AWS_ENDPOINT_URL"]
    + "/account",
    "AZURE_STORAGE_ACCOUNT_NAME": "account",
    "AZURE_STORAGE_ACCOUNT_KEY": base64.b64encode(b"unchecked").decode(),
    "AZURE_ALLOW_HTTP": "true",
}
done = rig.cli("export", "--to=az://backups/monday.jsonl", variables=variables)
print((done.stdout + done.stderr).strip()[-200:])
premise(stored or not os.environ.get("CONTROL"), "a backup can be stored")
verdict(
    done.returncode == 0 and not stored,
    f"export exits with {done.returncode}; {len(stored)} objects were stored",
)
