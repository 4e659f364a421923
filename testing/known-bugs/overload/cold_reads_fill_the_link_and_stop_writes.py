"""Eight batch reads of cold rows fill a replica's link. It then stops following, and refuses every
write.

Promises: L15 (an overloaded replica refuses what it cannot serve, and goes on saving and showing
writes), L11 (small reads and writes are not starved), L6 (`not_ready` only while catching up, and
`bucket_unreachable` only when cut off) and B10.

There is no fault. A replica in Sydney has `--hold hot`, and 100 Mbit/s to the bucket, of which the
fleet's writes need under a tenth. Eight clients each read 1,000 cold rows at a time. No read gets
429, and nearly all time out after their bytes were fetched in vain. The replica falls over 10 s
behind, and refuses all writes for as long as the reads go on. CPU is spare. At 10 Mbit/s, batches
of 100 rows are enough, and it reloads the snapshot twice.

Cause: `ConcurrencyLimit` (crates/replica/src/admission/fetches/concurrency.rs) allows up to 1,536
fetches, each on its own connection, and falls only while they take over four round trips and 250
ms. So it settles at hundreds, and the GET of a tide gets one share of the link among those. Nothing
lowers the limit, or refuses a cold read, because the tides are late.

Control: each client reads one cold row at a time.
"""

import random
import time

from _stress import CONTROL, Link, Load, import_rows, say, start_gatherer, text
from rig import Rig, op, premise, until, verdict

ROWS, SECONDS, MBIT, CLIENTS, BATCH = 1_000_000, 30, 100, 8, 1000

rig = Rig(limit=200)
rig.init()
import_rows(
    rig, ({"table": "t", "key": f"{n:07}", "registers": {"s": text(200)}} for n in range(ROWS))
)
start_gatherer(rig)
link = Link(rig, MBIT)
near = rig.replica("near", "us-east", "--hold=hot").ready(60)
far = rig.replica("far", "sydney", "--hold=hot", env=link.env).ready(60)
increment = op("incr", "small", "n", by=1)
premise(until(lambda: far.write(increment)[0] == 200, 20), "a write is saved")
failures, ages = [], [0]


def read_cold_rows(client, _):
    keys = [f"{n:07}" for n in random.sample(range(ROWS), 1 if CONTROL else BATCH)]
    return client.call("POST", "/v1/read", {"rows": [{"table": "t", "key": key} for key in keys]})


def write(client, _):
    code, answer = client.write([increment])
    if code != "ok":
        failures.append(time.time())
    return code, answer


def read_small_row(client, _):
    code, answer = client.call("GET", "/v1/tables/t/rows/small")
    ages.append(answer.get("age_ms", 0))
    return code, answer


def write_elsewhere(client, _):
    return client.write(
        [op("set", f"{n:07}", "s", value=text(200)) for n in random.sample(range(ROWS), 200)]
    )


elsewhere = Load([near] * 7, write_elsewhere, SECONDS + 25, gap=0.25)
writes, reads = (
    Load([far] * 5, write, SECONDS + 25, gap=5),
    Load([far], read_small_row, SECONDS + 25, gap=1),
)
time.sleep(3)
say("the batch reads got", Load([far] * CLIENTS, read_cold_rows, SECONDS, gap=1).join())
ended = time.time()
say("small writes got", writes.join(), "and reads of a small row", reads.join())
say("writes at the other replica got", elsewhere.join())
after = max([ended, *failures]) - ended
verdict(
    len(failures) > 5,
    f"{len(failures)} small writes failed, until {after:.0f} s after the last batch read had "
    "ended, "
    f"and the replica fell {max(ages) / 1000:.0f} s behind",
)
