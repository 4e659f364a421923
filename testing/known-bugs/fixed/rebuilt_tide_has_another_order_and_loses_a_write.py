"""FM7, U3, B2, D3, B9: a tide that is lost with its copy is made again from its segments and its
cut, "with the same bytes" (K9a, X9a), and so exactly. If the gatherer had interleaved two logs in
that tide, the new tide has its writes in another order, and **a saved write is gone**. Nothing says
so, and replicas then give different rows at one version, for good.

Cause: `Term::collect` (crates/gatherer/src/term/mod.rs) takes a log's share first and its other
segments in a second, round-robin pass. `Cut::slots` (crates/bucket/src/format/cut.rs) still assumes
that each log's segments come together, and the cut's checksum is a sum, so it does not notice. The
order matters: a keyed write that is judged *after* a checked delete or an expiry of its row
survives that, but `Row::apply` erases it if it is joined *before*. A log's share is half a tide
divided by the busy logs, so here it takes a write of 2.7 MB, but with 300 logs it is about 7 kB,
and in a quorum's first tides less.

`--tide-gap` only makes it easy to put the writes into one tide. Control: CONTROL=1 keeps the keyed
write small, so that the logs are not interleaved. The tide is lost and made again in the same way.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Rig, op, premise, until, verdict

CONTROL = os.environ.get("CONTROL") == "1"
STRONG = "pull=strong&timeout_ms=20000"
rig = Rig("none", limit=200)
rig.init("--snapshot-every=5m")
rig.compactor("compactor", "us-east", "--tide-gap=500ms")
a = rig.replica("a", "us-east").ready(60)
b = rig.replica("b", "us-east").ready(60)
pool = ThreadPoolExecutor(16)


def write(replica, ops, key=None, **more):
    headers = {"Idempotency-Key": key} if key else {}
    return replica.api("POST", "/v1/write?timeout_ms=20000", {"ops": ops, **more}, 25, headers)


def keep_busy(replica):
    while True:
        write(replica, [op("incr", replica.name, "n", by=1)])
        time.sleep(0.1)


def tide(replica):
    return replica.get("none", "pull=none")[1]["version"]["tide"]


def next_tide(replica):
    last = tide(replica)
    until(lambda: tide(replica) > last, 5, 0.005)


def race(row, writer, deleter, tides):
    """Tries to get a checked delete and then a keyed write into one tide. Returns that tide."""
    write(deleter, [op("set", row, "status", value="done")])
    since = deleter.get(row, STRONG, timeout=25)[1]["version"]["tide"]
    next_tide(deleter)
    test = {"if": [{"table": "t", "key": row, "unchanged_since": since}]}
    deleting = pool.submit(write, deleter, [op("delete", row)], f"delete-{row}", **test)
    for _ in range(tides):
        next_tide(deleter)
    write(writer, [op("incr", "small", "n", by=1)])
    large = [op("set", "large", f"f{it}", value="x" * 60_000) for it in range(0 if CONTROL else 45)]
    added, deleted = (
        write(writer, [op("incr", row, "orders", by=1), *large], f"order-{row}"),
        deleting.result(),
    )
    print(
        f"{row}: the delete got {deleted[0]} {deleted[1].get('saved', '')}, "
        f"the keyed write {added[0]} {added[1].get('saved', '')}"
    )
    if added[0] == deleted[0] == 200 and added[1]["saved"] == deleted[1]["saved"]:
        return added[1]["saved"]["seq"]


others = [rig.replica(f"other{it}", "us-east") for it in range(4)]
for other in others:
    threading.Thread(target=keep_busy, args=(other.ready(60),), daemon=True).start()
raced = {}
for number in range(12):
    row = f"row{number}"
    if found := race(row, *((a, b), (b, a))[number % 2], 2):
        raced[row] = found
    if len(raced) == 3:
        break
premise(raced, "a checked delete and a keyed write are saved in one tide")
time.sleep(3)
before = {row: a.count(row, "orders", STRONG) for row in raced}
premise(set(before.values()) == {1}, f"each write has started a new row: {before}")

objects = rig.listing()
for number in raced.values():
    pair = [
        it
        for it in objects
        if (it.startswith("tides/") and it.endswith(f"/{number:012}"))
        or f"/tide-{number:012}-" in it
    ]
    premise(
        len(pair) == 2 and all([rig.lose(it) for it in pair]),
        f"tide {number} is lost with its copy: {pair}",
    )
done = rig.cli("repair", "--accept-loss")
print("repair ->", done.returncode, (done.stdout + done.stderr).strip()[-700:])
premise(done.returncode == 0, "the tides are made again")
sizes = rig.listing()
print(
    "sizes:",
    [
        (objects[it], sizes.get(it))
        for it in objects
        if it.startswith("tides/") and int(it[-12:]) in raced.values()
    ],
)

c = rig.replica("c", "us-east").ready(60)
time.sleep(10)
after = {it.name: {row: it.count(row, "orders", STRONG) for row in raced} for it in (a, b, c)}
print("verify ->", rig.cli("verify").stdout.strip().splitlines()[-1:])
print(
    "export has",
    [row for row in raced if f'"{row}"' in rig.cli("export").stdout],
    "of",
    list(raced),
)
verdict(
    any(it != before for it in after.values()), f"the saved increments, at each replica: {after}"
)
