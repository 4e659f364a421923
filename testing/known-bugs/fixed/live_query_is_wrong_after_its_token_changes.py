"""After a token's prefix is changed, its live query goes on without an error or a `Reset`, and its
rows stay wrong for ever.

Promises: I3 (a live query keeps its rows equal to the query's, also across a failover), and S8, S11
and S15 (with a limited token it has only that token's rows, and a reload holds from the next
request).

It takes plain use: the operator edits the token file and sends SIGHUP, as docs/access.md says. The
client is the Python library. The prefix goes from `acme/` to `acme/eu/`. The screen keeps the rows
under `acme/us/` as held, even once they are delivered or deleted, while it goes on showing changes
under `acme/eu/`. A plain watch of `acme/` gets 403 instead.

Cause: `watch` (crates/tidemark/src/api/watch.rs) narrows a live query to the token's prefix without
a word. The stream ends at the reload, and the client resumes it with its last `id`. That does not
say which prefix it was for (`Bookmark`, crates/replica/src/watch/event.rs), so the replica goes on
from it with other rows than the client holds.

Variants:
- VARIANT=narrow (default): as above.
- VARIANT=widen: from `acme/eu/` to `acme/`, and the replica is later restarted. The live query then
shows those new rows that change, and never the others. So it equals the query under neither prefix.
The promise holds if the live query fails, or comes to equal the query.

Control: CONTROL=1 takes away the right to write instead. The stream ends and is resumed all the
same."""

import signal
import threading

from _access import replace
from _customers import CONTROL, VARIANT, Customer
from rig import Rig, op, premise, until, verdict

from tidemark import Client

before, after = ("acme/eu/", "acme/") if VARIANT == "widen" else ("acme/", "acme/eu/")

rig = Rig("none", limit=120)
rig.init()
rig.compactor("compactor")
tokens = rig.folder / "tokens"
tokens.write_text(f"admin root\nwrite acme prefix={before}\n")
flags = "--hold=all", "--index=t.by_status=status", f"--token-file={tokens}"
replica = rig.replica("replica", "us-east", *flags).ready(60)
root, acme = Customer(replica, "root"), Customer(replica, "acme")


def queried():
    query = {"table": "t", "index": "by_status", "equals": ["held"]}
    status, answer, _ = acme.call("/v1/query?pull=strong", query)
    return status == 200 and sorted(row["key"] for row in answer["rows"])


root.save(
    [op("set", f"acme/{it}", "status", value="held") for it in ("eu/1", "us/1", "us/2", "us/3")]
)
premise(until(queried, 30), "the index is ready")
opened = Client(replica.url, token="acme").live_query("t", "by_status", ["held"])
live, failures = opened.__enter__(), []
premise(sorted(live.rows) == queried(), "the live query begins with the query's rows")


def follow():
    try:
        for _ in live:
            pass
    except Exception as error:
        failures.append(error)


threading.Thread(target=follow, daemon=True).start()
replace(
    tokens,
    "admin root\n"
    + (f"read acme prefix={before}\n" if CONTROL else f"write acme prefix={after}\n"),
)
replica.process.send_signal(signal.SIGHUP)
if CONTROL:
    premise(
        until(lambda: acme.write([op("incr", before, "n", by=1)])[0] == 403, 10),
        "the file is reloaded",
    )
else:
    status = 200 if VARIANT == "widen" else 403
    premise(until(lambda: acme.get("acme/us/1")[0] == status, 10), "the file is reloaded")
if VARIANT == "widen":
    replica.restart().ready(60)

root.save([op("set", "acme/us/1", "status", value="delivered"), op("delete", "acme/us/2")])
root.save([op("set", f"acme/{it}", "status", value="held") for it in ("eu/2", "us/4")])
premise(until(lambda: failures or "acme/eu/2" in live.rows, 40), "the live query goes on or fails")
is_right = until(lambda: failures or sorted(live.rows) == queried(), 15)
verdict(
    not is_right,
    f"the query has {queried()}, the live query {sorted(live.rows)}; errors: {failures}",
)
