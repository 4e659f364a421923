"""X15, L6: after about two million changes of other rows, `unchanged_since` times out for good.

conditions.md: the test is "exact for a read from within the database's `keep`", and the journal
says that an attempt which runs out of time leaves less for the next. Two million changes are 70 s
of the brief's peak. Every attempt in Sydney, with the default timeout, downloads tides for 5 s and
fails.

Cause: the summaries in crates/replica/src/rows/old_tides.rs take 8 bytes a change, and the cache
has 8 MiB. It drops the entries that were made first, which are those that the next attempt needs
first. A test's progress (`SinceTests`) ends with its attempt.

CONTROL=1 sends as many writes, with a tenth of the changes.
"""

import json
import os
import threading
import time

from rig import Rig, call, op, premise, verdict

rig = Rig(limit=500)
rig.init()
rig.compactor("c")
near = rig.replica("near").ready(60)
premise(near.write(op("set", "form", "f", value=1))[0] == 200, "the row is saved")
time.sleep(2)
tide, began = near.get("form", "pull=strong")[1]["version"]["tide"], time.time()

size, saved = 100 if os.environ.get("CONTROL") else 1000, []


def others(number):
    body = json.dumps({"ops": [op("incr", f"{number}-{it}", "n", by=1) for it in range(size)]})
    time.sleep(number * 0.03)
    while len(saved) < 2600:
        if call(near.port, "POST", "/v1/write", body)[0] == 200:
            saved.append(1)
        time.sleep(0.1)


threads = [threading.Thread(target=others, args=(it,)) for it in range(8)]
[it.start() for it in threads], [it.join() for it in threads]
time.sleep(12)
far = rig.replica("far", "sydney").ready(60)
print(len(saved) * size, "changes in", far.get("form")[1]["version"]["tide"] - tide, "tides")

body = {"if": [{"table": "t", "key": "form", "unchanged_since": tide}]}
body["ops"], codes = [op("set", "form", "f", value=2)], []
while len(codes) < 12 and not {"saved", "condition_failed"} & set(codes):
    answer = far.api("POST", "/v1/write", body, 20, {"Idempotency-Key": "form"})[1]
    codes.append(answer.get("code", "saved"))
    print(round(time.time() - began), "s after the read:", codes[-1], flush=True)
if "saved" not in codes:
    start, headers = time.time(), {"Idempotency-Key": "form"}
    answer = far.api("POST", "/v1/write?timeout_ms=60000", body, 70, headers)[1]
    print("one long attempt:", answer.get("code", "saved"), round(time.time() - start), "s")
premise(time.time() - began < 290, "the read is within `keep`")
verdict("saved" not in codes, f"{len(codes)} attempts, and the last was {codes[-1]}")
