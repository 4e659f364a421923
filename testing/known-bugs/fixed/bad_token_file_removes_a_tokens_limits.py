"""A token file with which no server would start is loaded on SIGHUP, and gives one customer the
rows of all the others.

Promises: S14 (a file with a line that is no token's is refused) and S8 (a limited token sees and
changes nothing outside its prefix). docs/access.md says that after a reload a token works "only if"
a good line has it. It does not say that a bad file can widen a token.

It takes an operator's slip: an editor has wrapped one long line, so that its `prefix=acme/` stands
on the next. The file is renamed into place as the docs say. The replica logs that line 2 is bad and
that the reload has failed. Yet acme's token now reads and deletes bolt's rows, until someone acts
on the alert.

Cause: `parse` (crates/access/src/file.rs) doubts only the tokens that stand on a bad line. The line
before it is complete without its option, and the reload takes all good lines, also those that give
a token more than it had.

The promise holds if the token keeps its limits, or stops working.

Control: CONTROL=1 leaves the line whole, and adds a bad line of its own.
"""

import signal

from _access import replace
from _customers import CONTROL, Customer
from rig import Rig, op, premise, until, verdict

ACME, BOLT = "write acme name=acme table=t", "write bolt name=bolt table=t prefix=bolt/\n"

rig = Rig("none", limit=90)
rig.init()
rig.compactor("compactor")
tokens = rig.folder / "tokens"
tokens.write_text(f"{ACME} prefix=acme/\n{BOLT}")
replica = rig.replica("replica", "us-east", f"--token-file={tokens}").ready(60)
acme, bolt = Customer(replica, "acme"), Customer(replica, "bolt")
bolt.save([op("set", "bolt/1", "price", value=1200)])
premise(acme.get("bolt/1")[0] == 403, "acme may not read bolt's row")

replace(
    tokens, f"{ACME} prefix=acme/\noops\n{BOLT}" if CONTROL else f"{ACME}\n    prefix=acme/\n{BOLT}"
)
starting = rig.replica("starting", "us-east", f"--token-file={tokens}")
premise(until(starting.process.poll, 10), "no server starts with this file")
replica.process.send_signal(signal.SIGHUP)
premise(until(lambda: "line 2" in replica.log.read_text(), 10), "the replica reports the bad line")
print(replica.log.read_text().splitlines()[-1])

(read, answer, _), (deleted, _, _) = acme.get("bolt/1"), acme.write([op("delete", "bolt/1")])
verdict(
    200 in (read, deleted),
    f"acme's read of bolt's row got {read} {answer.get('row', '')}, and its delete {deleted}",
)
