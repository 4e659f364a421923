"""The lines of `changes --from NAME` lead to the rows, also if the snapshot was made while nobody
gathered, and so has writes ahead of the tides (H4, H6).

- The default: the snapshot has an increment that is in no tide. Another replica then removes the
  counter, and its log is gathered first. The increment survives, and is the counter's whole value.
- SET=1: a replica that has not seen an add removes that member, with no effect. The snapshot has
  that remove. Another replica then removes the member for good.

Reads of the logs fail for a few seconds. CONTROL=1 lets gathering go on."""

import json
import os
import time

from _faults import settle, start_gatherer
from _setups import CONTROL
from launcher import DATABASE_URL
from losing import BUSY, is_in_log
from proxy import Proxy
from rig import Rig, op, premise, until, verdict


def write(node, *ops):
    """Returns the node's log."""
    status, answer = node.write(*ops)
    premise(status == 200, f"the write is saved: {answer}")
    return answer["saved"]["log"]


def lines(*command):
    printed = rig.cli(*command, "--table=t", "--prefix=T", check=True).stdout.splitlines()
    return [json.loads(it) for it in printed]


def exported(*flags):
    rows = lines("export", *flags)
    return {it["key"]: (it["counters"].get("n"), "x" in it["sets"].get("s", [])) for it in rows}


def replayed(rows, changes):
    rows = dict(rows)
    for line in changes:
        count, has = (None, False) if line.get("deleted") else rows[line["key"]]
        count = None if "unset_counter" in line else count
        count = (count or 0) + line["incr"]["n"] if "incr" in line else count
        rows[line["key"]] = count, ("add" in line or has) and "remove" not in line
    return rows


def reads_no_log(r, forward):
    is_hidden = r.method == "GET" and is_in_log(r.key) and int(r.key.split("/")[2]) in hidden_logs
    return BUSY if is_hidden else forward()


def hide(*logs):
    """Returns once the reads in flight have ended."""
    hidden_logs.update(() if CONTROL else logs)
    time.sleep(0.4)


rig, hidden_logs = Rig("standard", limit=170), set()
rig.init("--history=1h")
via = Proxy(rig, reads_no_log)
start_gatherer(rig, env=via.env)
a, b = (rig.replica(name, env=via.env).ready(60) for name in "ab")
settle(a)
write(a, op("set", "T", "stays", value=1), op("incr", "T", "n", by=100))
premise(until(lambda: b.count("T") == 100, 30), "the other replica has the row")
log_of_a, log_of_b = (write(it, op("set", "other", "a", value=1)) for it in (a, b))
time.sleep(1)
snapshot = "snapshot", "create", "--bucket", DATABASE_URL, "s"

if os.environ.get("SET"):
    rig.fault("b", cut="reset", only="reads", folder="tides")
    write(a, op("add", "T", "s", member="x"))
    time.sleep(0.5)
    hide(log_of_a, log_of_b)
    write(b, op("remove", "T", "s", member="x"))
    rig.execute(*snapshot, check=True)
    write(a, op("remove", "T", "s", member="x"))
    rig.fault("b")
else:
    hide(log_of_a, log_of_b)
    write(b, op("incr", "T", "n", by=5))
    rig.execute(*snapshot, check=True)
    hidden_logs.discard(log_of_a)
    test = {"table": "t", "key": "T", "counter": "n", "at_least": 0}
    body = {"if": [test], "ops": [op("unset_counter", "T", "n")]}
    status, answer = a.api("POST", "/v1/write?timeout_ms=20000", body, 25)
    premise(status == 200, f"the counter is removed: {answer}")
hidden_logs.clear()

printed = lines("changes", "--from=s")
then, now = exported("--at=s"), exported()
print(*printed, sep="\n")
verdict(
    replayed(then, printed) != now,
    f"(counter, has the member) is {then['T']} in the snapshot, and {now['T']} now. "
    f"The lines lead to {replayed(then, printed)['T']}",
)
