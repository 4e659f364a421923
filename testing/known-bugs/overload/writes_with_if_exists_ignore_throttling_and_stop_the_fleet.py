"""On a store at its limit, writes with `if_exists` to cold rows make the *other* replicas refuse
all writes.

Promises: L9 and R8 (while the store throttles, cached reads and writes go on, and writes show in
one to two seconds), L15 (an overloaded replica refuses what it cannot serve, and other replicas
keep every promise), and L6.

The bucket is one partition, scaled down with the fleet to 1,000 requests a second. The replicas
have `--hold hot`, as they must for the brief's 400 million rows. Four of them get writes with
`if_exists`, as api.md advises for every change to a live row, and those name more cold rows than
the store can serve. Three others get only a small plain write now and then. They answer `not_ready`
for as long as that load lasts, strong reads time out, and saved writes show late. Few of the writes
with `if_exists` are saved either. CPU is spare. The load asks for eight times the limit. At three
times, only a few calls fail at the other replicas.

Cause: only a read has a `ReadContext`, and `ReadContext::is_admitted`
(crates/replica/src/admission/context.rs) admits all work that has none. So `FetchLimiter::run`
never refuses or paces the GETs of a write, whatever rate the 503s have set. They and their retries
use up the store, and the reads of tides and segments fail. Conditions, and the lookups of plain
keys, take the same path.

Control: the same rows at the same rate, as batch reads. Those get 429, and the other replicas are
well."""

import random

from _stress import CONTROL, Load, import_rows, say, start_gatherer, text
from launcher import REGIONS
from rig import Rig, call, op, premise, until, verdict

ROWS, CLIENTS, ROWS_PER_CALL, SECONDS = 1_000_000, 400, 20, 40

rig = Rig(limit=200)
rig.init()
import_rows(
    rig, ({"table": "t", "key": f"{n:07}", "registers": {"s": text(200)}} for n in range(ROWS))
)
start_gatherer(rig)
small = "--hold=hot", "--disk=16MiB", "--memory=64MiB"
replicas = [rig.replica(f"r{n}", REGIONS[n % 3], *small) for n in range(7)]
for replica in replicas:
    premise(
        until(lambda it=replica: it.write(op("incr", "small", "n", by=1))[0] == 200, 60),
        "a write is saved",
    )
others, loaded = replicas[:3], replicas[3:]
premise(
    call(rig.store_port, "PUT", "/_store/partition", "1000,1000")[0] in (200, 204),
    "the limit is set",
)


def touch_cold_rows(client, _):
    keys = [f"{n:07}" for n in random.sample(range(ROWS), ROWS_PER_CALL)]
    if CONTROL:
        return client.call(
            "POST", "/v1/read", {"rows": [{"table": "t", "key": key} for key in keys]}
        )
    return client.write([op("set", key, "status", value="late") for key in keys], if_exists=True)


load = Load(loaded * (CLIENTS // 4), touch_cold_rows, SECONDS, gap=1)
writes = Load(
    others, lambda client, _: client.write([op("incr", "small", "n", by=1)]), SECONDS, gap=1
)
reads = Load(
    others, lambda client, _: client.call("GET", "/v1/tables/t/rows/small?pull=strong"), SECONDS, 1
)
say("the load got", load.join())
answers = writes.join()
say("at the other replicas, plain writes got", answers, "and strong reads", reads.join())
failed = sum(answers.values()) - answers.get("ok", 0)
verdict(
    failed > 15,
    f"{failed} of {sum(answers.values())} plain writes failed at the replicas without that load",
)
