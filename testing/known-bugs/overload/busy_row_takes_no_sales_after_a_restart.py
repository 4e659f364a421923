"""After a replica restarts, the sales from a busy row of 100,000 members time out for half a minute
or more.

Promises: L2 (a replica saves again by itself within 10 s of its start), X19 (one row takes 1,000
conditional writes a second that do not conflict), and L15 (an overloaded replica refuses what it
cannot serve).

The replica is in Sydney, and has `--hold hot`. 400 clients each make a sale a second, as in
conditions.md: test `free`, take one off, and add the parcel to a set in the same row. The row is
about 2 MB, and all are saved. The replica is stopped with SIGTERM, and started again. Under the
same load it then saves no sale until one gets through by chance. Many end in `timeout`, and it
takes about 1.5 GiB. It recovers at once when the clients pause. With 50,000 members, or the row on
its disk, or near the bucket, it recovers after one or two rounds of timeouts.

Cause: a cache stampede. Writers of an uncached row share the request for its entry, but each then
reads all parts of a split row for itself (`fetch_split` in crates/replica/src/rows/fetch.rs),
outside any budget. They yield after each part, so hundreds advance together, each reaches its
deadline first, and the row is never cached. Whatever else drops the row from the cache starts the
same. This row fits in the cache, unlike that of `sales_stop_when_their_row_has_150000_members`.

Control: the replica is not restarted. One round of timeouts can still come, if the row leaves the
cache."""

import time

from _stress import CONTROL, Load, import_rows, peak_mib, say, start_gatherer, text
from rig import Rig, op, premise, until, verdict

CLIENTS, MEMBERS, WATCHED = 400, 100_000, 45

rig = Rig(limit=200)
rig.init()
parcels = [f"PC-{text(12)}" for _ in range(MEMBERS)]
import_rows(
    rig,
    [{"table": "t", "key": "flight", "counters": {"free": 10**7}, "sets": {"parcels": parcels}}],
)
start_gatherer(rig)
replica = rig.replica("a", "sydney", "--hold=hot").ready(60)
saved_at = []


def sell(client, _):
    parcel = f"PC-{text(12)}"
    ops = [op("incr", "flight", "free", by=-1), op("add", "flight", "parcels", member=parcel)]
    bound = {"table": "t", "key": "flight", "counter": "free", "at_least": 1}
    code, answer = client.write(ops, key=parcel, **{"if": [bound]})
    if code == "ok":
        saved_at.append(time.time())
    return code, answer


def sell_one():
    return Load([replica], sell, seconds=1, gap=1).join().get("ok")


premise(until(sell_one, 20), "a lone sale is saved")
sales = Load([replica] * CLIENTS, sell, seconds=10 + 5 + WATCHED, gap=1)
time.sleep(10)
say("before, the sales got", dict(sales.answers))
premise(len(saved_at) > 8 * CLIENTS, "the replica carries the load")
if not CONTROL:
    replica.stop()
    replica.start()
due = time.time() + 15
say("in all they got", sales.join())
saved = sum(at > due for at in saved_at)
say("after a pause, a lone sale", "is saved" if until(sell_one, 10) else "fails")
verdict(
    saved < CLIENTS * 35 / 2,
    f"{saved} sales were saved in the last 35 s, where {CLIENTS} a second had been. "
    f"The replica took {peak_mib(replica)} MiB",
)
