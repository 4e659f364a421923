"""A gateway answers one request with its maintenance page. `import` and `load` of a file in a
bucket then take only as many bytes of the file as the page had, cut a value in two, and exit with
0.

Promise T3 (docs/stores.md, Gateways and proxies): a gateway's error or maintenance page never
passes for an answer of the store. Also O20 and F1: all of a file, or nothing.

Cause: `Address::open_object` in crates/bucket/src/client/connect.rs builds a plain `object_store`
client, without the checks in `pool/answer`. `Download::start` in
crates/admin/src/user_file/object.rs takes the object's size from one HEAD, and never compares it
with the size in each `Content-Range`. The page has no ETag, so the GETs have no `If-Match` either.

CONTROL=1 serves no page.
"""

import json
import os

from proxy import Answer, Proxy
from rig import Rig, call, premise, verdict

ROWS, KILOS = 1000, "123456789"
FILE = "id,kilos\n" + "".join(f"s{number:04},{KILOS}\n" for number in range(ROWS))
PAGE = (
    b"<html><body><h1>Down for maintenance</h1><p>We will be back in a moment.</p></body></html>\n"
)
PAGE += b" " * 7
pages_left = 0


def gateway(request, forward):
    global pages_left
    if "rows.csv" in request.path and pages_left:
        pages_left -= 1
        return Answer(200, {"content-type": "text/html"}, PAGE)
    return forward()


def attempt(table, *command):
    """What is wrong with the table, if the command says that it has succeeded."""
    global pages_left
    pages_left = 0 if os.environ.get("CONTROL") else 1
    flags = "--format=csv", f"--table={table}", "--key=id", "s3://files/rows.csv"
    done = rig.execute(*command, *flags, variables=via.env)
    lines = rig.cli("export", f"--table={table}", check=True).stdout.splitlines()
    values = [str(json.loads(line)["registers"].get("kilos")) for line in lines]
    print(command[0], "exits with", done.returncode, (done.stdout + done.stderr).strip()[-200:])
    if done.returncode == 0 and values != [KILOS] * ROWS:
        return [
            f"{command[0]} succeeded with {len(values)} of {ROWS} rows, "
            f"the last with {values[-1]} for {KILOS}"
        ]
    premise(done.returncode == 0 or not os.environ.get("CONTROL"), "the file can be loaded")
    return []


rig = Rig("none", limit=90)
rig.init()
via = Proxy(rig, gateway)
premise(call(rig.store_port, "PUT", "/files/rows.csv", FILE)[0] == 200, "the file is stored")
wrong = attempt("imported", "import", "--bucket=s3://test/db")
rig.compactor("c")
replica = rig.replica("a").ready()
wrong += attempt("loaded", "load", f"--url={replica.url}")
verdict(wrong, "; ".join(wrong) or "each command took the whole file, or failed")
