"""`export --to az://…` fails if a gateway in front of Azure serves its maintenance page, with
status 200 and an ETag, as a web server does for any file (promise T3).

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
