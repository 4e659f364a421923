"""Writes with `if_exists` take a replica's memory without any limit.

Promises: L11 (`--memory` and `--max-*` bound what they name, with 429 beyond; small reads are not
starved) and S20 (no request makes a process exceed its memory limits).

There is no fault, and all settings are the defaults. The rows are documents of 20 kB. 128 clients
each set one small field in 1,000 rows, with `if_exists`, as api.md advises for every change to a
live row. The replica takes 1.8 GiB. operating.md allows 0.5, and the shipped Kubernetes file kills
it at 1. The writes have `timeout_ms=20000`. With the default of 5 s it takes 1.0 GiB, or 1.4 with
`--hold hot`, most writes time out, and the read of one small row can take 5 s.

Cause: `check_existence` (crates/replica/src/rows/exists.rs) fetches and holds every row whole,
until the last has come. A write does not run in `AnswerBudget::run`, so it has no meter, and each
`charge` on that path does nothing. Its body is about 70 kB, which is all that `--max-bytes` sees of
it.

Control: the same writes without `if_exists`, and batch reads of the same rows. Those get 429.
"""

import random

from _stress import (
    CONTROL,
    DOCUMENTED_MIB,
    SHIPPED_LIMIT_MIB,
    Load,
    import_rows,
    peak_mib,
    say,
    start_gatherer,
    text,
)
from rig import Rig, op, premise, until, verdict

ROWS, CLIENTS = 20_000, 128

rig = Rig(limit=200)
rig.init()
documents = ({"document": text(5000) * 4} for _ in range(ROWS))
import_rows(
    rig, ({"table": "t", "key": f"{n:06}", "registers": it} for n, it in enumerate(documents))
)
start_gatherer(rig)
replica = rig.replica("a").ready(60)
premise(
    until(lambda: replica.write(op("set", "small", "n", value=1))[0] == 200, 20), "a write is saved"
)
premise(
    until(lambda: sum(f.stat().st_size for f in replica.data.rglob("*") if f.is_file()) > 60e6, 60),
    "the rows are on its disk",
)
say(f"the replica has taken {peak_mib(replica)} MiB")


def update(client, number):
    keys = [f"{n:06}" for n in random.sample(range(ROWS), 1000)]
    if CONTROL and number % 2:
        return client.call(
            "POST", "/v1/read", {"rows": [{"table": "t", "key": key} for key in keys]}
        )
    ops = [op("set", key, "status", value="late") for key in keys]
    return client.call("POST", "/v1/write?timeout_ms=20000", {"ops": ops, "if_exists": not CONTROL})


updates = Load([replica] * CLIENTS, update, seconds=15, gap=1)
reads = Load([replica], lambda client, _: client.call("GET", "/v1/tables/t/rows/small"), 15, 0.2)
say("the updates got", updates.join())
say("reads of one small row got", reads.join(), f"and took up to {reads.slowest:.1f} s")
peak = peak_mib(replica)
verdict(
    peak > SHIPPED_LIMIT_MIB,
    f"the replica took {peak} MiB; the documents allow about {DOCUMENTED_MIB}, and the shipped "
    "limit "
    f"is {SHIPPED_LIMIT_MIB}. A small read took up to {reads.slowest:.1f} s",
)
