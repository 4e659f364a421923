"""Small writes go on while 32 clients each send 16 `equals` tests of a nested array of 64 kB.

One `1` is spelled `1.0`, so the values must be parsed. Promise L11. CONTROL=1 spells it as stored.
"""

import json
import os
import threading
import time

from rig import Rig, call, op, premise, verdict

CLIENTS = 32

rig = Rig("standard", 120)
rig.init()
rig.compactor("c")
replica = rig.replica("r", "us-east", "--threads=4").ready()


def with_value(body, last):
    return json.dumps(body).replace('"@"', "[" * 32 + "1," * 32_000 + last + "]" * 32)


stored = with_value({"ops": [op("set", "doc", "v", value="@")]}, "1")
premise(call(replica.port, "POST", "/v1/write", stored)[0] == 200, "the value is saved")
premise(replica.get("doc", "pull=strong")[0] == 200, "the value is read")
answers = []


def send(number):
    tests = [{"table": "t", "key": "doc", "register": "v", "equals": "@"}] * 16
    body = {"if": tests, "ops": [op("incr", f"row{number}", "n", by=1)]}
    body = with_value(body, "1" if os.environ.get("CONTROL") else "1.0")
    answers.append(call(replica.port, "POST", "/v1/write", body, timeout=30)[0])


clients = [threading.Thread(target=send, args=(n,), daemon=True) for n in range(CLIENTS)]
for client in clients:
    client.start()
slowest, failures, end = 0.0, [], time.time() + 10
while time.time() < end:
    began = time.time()
    status, answer = replica.write(op("incr", "small", "n", by=1))
    slowest = max(slowest, time.time() - began)
    failures += [answer.get("code")] * (status != 200)
    time.sleep(0.1)
print("the conditional writes got", {it: answers.count(it) for it in set(answers)})
verdict(
    bool(failures) or slowest > 3,
    f"{len(failures)} small writes failed {sorted(set(failures))}; "
    f"the slowest took {slowest:.1f} s",
)
