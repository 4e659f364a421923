"""I3: after an index's fields are changed, a live query goes on with the rows of the old index, for
good and with no `Reset`.

queries.md lets an operator change an index's fields: the replica is restarted, and builds it again.
A live query of that index fails over to the restarted replica, reports no reset and no error, and
takes new changes. But the rows that the change of the index has put into its result, or taken out,
stay wrong until each is written again. `query` in the same session gives other rows. It takes one
documented change of a flag, and no fault.

Cause: a bookmark does not name the index's definition. crates/replica/src/watch/start.rs,
`watch_query`, resumes from any bookmark or `since`, and tells only of the rows that later tides
change. A query's cursor has such a checksum (`Selection::checksum` in
crates/index/src/selection.rs), and is refused. All three libraries and `query --live` only resume.

FIELDS=drop, the default, takes a field out of the index, so rows are missing. FIELDS=add adds one,
so rows stay that no longer match. The promise also holds if the live query ends with an error that
is not transient. CONTROL=1 restarts the replica with the same fields."""

import os

from _programs import CONTROL, Follower, await_indexes, database, indexed
from rig import premise, until, verdict

from tidemark import Client, RowId

old, new = "t.by_depot=depot,kg", "t.by_depot=depot"
if os.environ.get("FIELDS") == "add":
    old, new = new, old
rig = database()
replica = await_indexes(rig.replica("a", "us-east", *indexed(old)).ready(60))
db = Client(replica.url)
rows = [RowId("t", f"S{n}") for n in range(10)]
db.write([row.set("depot", "SYD") for row in rows] + [row.set("kg", 5) for row in rows[:4]])
tide = db.get(rows[0]).version.tide
premise(until(lambda: db.get(rows[0]).version.tide > tide + 1, 15), "the write is in a tide")

with Client(replica.url).live_query("t", "by_depot", ["SYD"]) as live:
    follower = Follower(live)
    replica.stop()
    if not CONTROL:
        replica.command[replica.command.index(f"--index={old}")] = f"--index={new}"
    await_indexes(replica.start().ready(60))
    db.write([RowId("t", "marker").set("depot", "SYD"), RowId("t", "marker").set("kg", 1)])
    wanted = {row.key for row in db.query("t", "by_depot", ["SYD"], pull="strong")}
    premise(
        until(lambda: "marker" in live.rows or not follower.is_alive(), 40),
        "the live query has resumed",
    )
    if not follower.is_alive():
        verdict(False, f"the live query ended with {follower.errors[-1]!r}")
    until(lambda: set(live.rows) == wanted, 15)
    missing, extra = sorted(wanted - set(live.rows)), sorted(set(live.rows) - wanted)
    kinds = [type(it).__name__ for it in follower.events]
    verdict(
        missing or extra,
        f"the live query has resumed, with the events {kinds}. "
        f"15 s later it lacks {missing}, and still has {extra}",
    )
