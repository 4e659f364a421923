"""Once one customer has made many tables, a `GET /v1/tables` by any token can freeze the whole
replica for seconds.

Promises: S7 (clients with different tokens do not harm each other), L11 and R15 (small reads and
writes are not starved), and L6 (`not_ready` only while starting, catching up or stopping).

There is no fault, and all settings are the defaults. By mistake acme puts an order's number into
the name of its table, which its prefix allows, and so makes 300,000 tables of one row. No limit on
tables is documented. Bolt has one table, writes to it steadily, and two of its screens list its
tables every 3 s, with the call that the console makes. While the blocks are in memory, the replica
does nothing else during a listing: cached reads wait, no tide is applied and no write is saved. It
then logs "this process was paused", and refuses writes. Once the blocks come from the disk, only
the listings suffer: they take 4 s, or time out.

Cause: `Replica::tables` (crates/replica/src/read/tables.rs) visits every table, whatever the
token's limits. For each it calls `Merge::skip_to` (crates/bucket/src/sst/merge.rs), which sorts the
cursors of all tides since the last fold. That adds nothing to `bytes_since_yield`, so `Merge::next`
never yields.

Variants:
- VARIANT=auto (default): as above.
- VARIANT=hot: with `--hold hot`. The freezes are longer.
It fails if a cached read of one row takes over 2 s.

Control: CONTROL=1 puts the same rows into one table.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _customers import CONTROL, VARIANT, Customer, repeat, summary, token_flag
from rig import Rig, op, verdict

TABLES = 300_000

rig = Rig("none", limit=170)
rig.init()
rig.compactor("compactor")
# With spare cores, further threads can hide the bug.
flags = token_flag(rig), f"--hold={VARIANT or 'auto'}", "--threads=1"
replica = rig.replica("replica", "us-east", *flags).ready(60)
acme, bolt = Customer(replica, "acme"), Customer(replica, "bolt")


def order(number):
    table = "orders" if CONTROL else f"order-{number}"
    return op("set", f"acme/{number}", "status", value="booked") | {"table": table}


bolt.save([op("set", "bolt/1", "v", value=1)])
end = time.time() + 45
writes = repeat(lambda: bolt.write([op("incr", "bolt/2", "n", by=1)]), end, 0.01, threads=4)
reads = repeat(lambda: bolt.get("bolt/1"), end, 0.05)
listings = repeat(lambda: bolt.call("/v1/tables"), end, 3, threads=2)
with ThreadPoolExecutor(2) as pool:
    list(
        pool.map(
            lambda first: acme.save([order(it) for it in range(first, first + 1000)]),
            range(0, TABLES, 1000),
        )
    )

longest = max(seconds for _, _, seconds in reads())
verdict(
    longest > 2,
    f"cached reads: {summary(reads())}; writes: {summary(writes())}; listings: "
    f"{summary(listings())}",
)
