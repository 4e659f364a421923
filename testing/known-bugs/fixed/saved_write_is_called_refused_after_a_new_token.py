"""A saved write must not be called refused when it is sent again with a token that has the same
name and other limits (C2).

CASE=unlimited gives the first token no limits, and neither a name. CONTROL=1 keeps the limits.
"""

import os
import signal

from _access import ask, replace
from rig import Rig, premise, until, verdict

from tidemark import Client, RowId, TidemarkError, WriteRefused

before, after = "name=scanners table=t", "name=scanners table=t,u"
if os.environ.get("CASE") == "unlimited":
    before, after = "", "table=t"
if os.environ.get("CONTROL"):
    after = before

rig = Rig("none", limit=150)
rig.init()
rig.compactor("c")
tokens = rig.folder / "tokens"
replace(tokens, f"write old {before}\n")
a = rig.replica("a", "us-east", f"--token-file={tokens}").ready(60)
row = RowId("t", "k")
with Client(a.url, token="old") as db:
    db.write([row.incr("n")], idempotency_key="scans/17")

replace(tokens, f"write new {after}\n")
a.process.send_signal(signal.SIGHUP)
premise(until(lambda: ask(a, "new", "/v1/tables")[0] == 200, 20), "the new token works")
with Client(a.url, token="new") as db:
    try:
        outcome = db.write([row.incr("n")], idempotency_key="scans/17")
    except TidemarkError as error:
        outcome = error
    flags = f"--url={a.url}", "--idempotency-key=scans/17"
    command = rig.execute("incr", "t", "k", "n", 1, *flags, variables={"TIDEMARK_TOKEN": "new"})
    count = db.get(row, pull="strong").value.counters["n"]
verdict(
    isinstance(outcome, WriteRefused) or command.returncode == 1 or count != 1,
    f"the counter is {count}, the command exits with {command.returncode}, and Python: {outcome}",
)
