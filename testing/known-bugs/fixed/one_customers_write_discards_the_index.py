"""A small write that changes many large entries of an index fails no other customer's query (S7).

The customer has 1,000 rows whose indexed register `depot` holds 60 kB of nested JSON. It then sets
`status`, the index's other field, on those rows in one write. CONTROL=1 puts the same values into a
register that is not indexed.
"""

import json
import os
import threading
import time
from collections import Counter

from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=240)
rig.init()
tokens = rig.folder / "tokens"
tokens.write_text("admin root\nwrite acme table=t prefix=acme/\nwrite beta table=t prefix=beta/\n")
rig.compactor("c")
plain = rig.replica("plain", "us-east", f"--token-file={tokens}")
flags = f"--token-file={tokens}", "--hold=all", "--index=t.by_depot=depot,status"
indexed = rig.replica("indexed", "us-east", *flags).ready(60)
plain.ready(60)


def ask(node, token, path, body=None):
    method = "POST" if body else "GET"
    return node.api(method, path, body, headers={"Authorization": f"Bearer {token}"})


def query():
    body = {"table": "t", "index": "by_depot", "equals": ["SYD"]}
    status, answer = ask(indexed, "beta", "/v1/query", body)
    if status != 200:
        return answer["code"]
    return "stale" if answer["stale"] else "ok" if len(answer["rows"]) == 1 else "no row"


own = [op("set", "beta/1", "depot", value="SYD"), op("set", "beta/1", "status", value="held")]
premise(ask(indexed, "beta", "/v1/write", {"ops": own})[0] == 200, "beta writes")
premise(until(lambda: query() == "ok", 60), "the index is ready")

value = [0] * 30_000
for _ in range(31):
    value = [value]
field = "notes" if os.environ.get("CONTROL") else "depot"
keys = [f"acme/{n:04}" for n in range(1000)]
for at in range(0, len(keys), 40):
    body = {"ops": [op("set", key, field, value=value) for key in keys[at : at + 40]]}
    premise(
        until(lambda body=body: ask(plain, "acme", "/v1/write", body)[0] == 200, 20), "acme writes"
    )
time.sleep(3)
premise(until(lambda: query() == "ok", 60), "the index is still ready")

body = {"ops": [op("set", key, "status", value="held") for key in keys]}
print(f"acme's write of {len(json.dumps(body))} bytes:", ask(plain, "acme", "/v1/write", body)[0])
start, queries, writes, last_failure = time.time(), Counter(), Counter(), 0


def keep_writing():
    while time.time() < start + 30:
        answer = ask(indexed, "beta", "/v1/write", {"ops": [op("incr", "beta/2", "n", by=1)]})[1]
        writes[answer.get("code", "ok")] += 1
        time.sleep(0.2)


writer = threading.Thread(target=keep_writing)
writer.start()
while time.time() < start + 30:
    queries[got := query()] += 1
    if got not in ("ok", "stale"):
        last_failure = time.time() - start
    time.sleep(0.2)
writer.join()
print("beta's queries:", dict(queries), "and writes:", dict(writes))
print(ask(indexed, "root", "/v1/status")[1].get("indexes"))
failed = queries.total() - queries["ok"] - queries["stale"]
verdict(
    failed,
    f"{failed} of another customer's {queries.total()} queries failed, "
    f"the last after {last_failure:.0f} s",
)
