"""`import` reads an object that Google stores with `Content-Encoding: gzip`. Unless a request
accepts gzip, Google unpacks such an object and ignores ranges."""

import gzip
import json
import re

from proxy import Answer, Proxy
from rig import Rig, verdict

ROW = b'{"table":"t","key":"k","registers":{"v":1}}\n'
STORED = gzip.compress(ROW)


def google(request, _):
    headers = {"etag": '"1"', "last-modified": "Fri, 15 Jan 2027 08:00:00 GMT"}
    if "gzip" not in request.headers.get("accept-encoding", ""):
        return Answer(200, headers, ROW)
    headers["content-encoding"] = "gzip"
    if not (wanted := re.fullmatch(r"bytes=(\d+)-(\d+)", request.headers.get("range", ""))):
        return Answer(200, headers | {"content-length": str(len(STORED))}, STORED)
    headers["content-range"] = f"bytes {wanted[1]}-{wanted[2]}/{len(STORED)}"
    return Answer(206, headers, STORED[int(wanted[1]) : int(wanted[2]) + 1])


rig = Rig("none", limit=120)
rig.init()
key = {"disable_oauth": True, "client_email": "", "private_key": "", "private_key_id": ""}
variables = {
    "GOOGLE_BASE_URL": Proxy(rig, google).env["AWS_ENDPOINT_URL"],
    "GOOGLE_SERVICE_ACCOUNT_KEY": json.dumps(key),
}
done = rig.cli("import", "gs://files/rows.jsonl", variables=variables)
verdict('"key":"k"' not in rig.cli("export", check=True).stdout, done.stdout + done.stderr)
