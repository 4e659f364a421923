"""One customer's writes with `not_deleted_since` of a read from minutes ago get none of another
customer's writes and cached reads refused.

Promises: S7 (tokens take turns at the CPU, so a flood gets 429 itself) and R15 (however many writes
wait, cached reads keep their turns).

There is no fault, and all settings are the defaults. Acme has 16 busy rows. 400 of its clients
write to them, and test that none was deleted since a read of two minutes ago. Bolt sends one write
and one read at a time.

It fails if over 5% of bolt's calls are refused or time out.

Control: CONTROL=1 tests the tide of a new read."""

import time

from _customers import CONTROL, Customer, many, repeat, summary, token_flag
from rig import Rig, op, premise, verdict

ROWS, AGE, SECONDS = [f"acme/{it}" for it in range(16)], 115, 20

rig = Rig("none", limit=175)
rig.init()
rig.compactor("compactor")
replica = rig.replica("replica", "us-east", token_flag(rig)).ready(60)
acme, bolt = Customer(replica, "acme"), Customer(replica, "bolt")
bolt.save([op("set", "bolt/1", "v", value=1)])


def read_tide():
    return acme.get(ROWS[0], "pull=strong")[1]["version"]["tide"]


def update():
    return acme.write(
        [op("set", key, "route", value=[time.time(), key] + ["SYD"] * 1000) for key in ROWS]
    )


old = read_tide()
repeat(update, time.time() + AGE, 0.005, threads=3)()
tests = [
    {"table": "t", "key": key, "not_deleted_since": read_tide() if CONTROL else old} for key in ROWS
]
body = {"ops": [op("incr", key, "scans", by=1) for key in ROWS], "if": tests}
premise(acme.call("/v1/write", body)[0] == 200, "the conditions hold")

end, acmes = time.time() + SECONDS, many(replica, "acme", "/v1/write", body, 400, SECONDS)
writes = repeat(lambda: bolt.write([op("incr", "bolt/1", "n", by=1)]), end, 0.05)
reads = repeat(lambda: bolt.get("bolt/1"), end, 0.05)
print("acme:", summary(acmes()))
calls = writes() + reads()
failed = sum(status != 200 for status, _, _ in calls)
verdict(
    failed > len(calls) / 20, f"bolt's writes: {summary(writes())}; its reads: {summary(reads())}"
)
