"""`import` and `load` of a file in a bucket take all of it or fail, if a gateway answers one
request with its maintenance page (promises T3, O20 and F1).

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
