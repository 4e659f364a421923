"""Queries with a very long `equals` took many times their size, while they waited to be rejected.

Every list in a body is now refused as soon as it has one item too many.
"""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path

from rig import Rig, premise, verdict

rig = Rig("none", limit=180)
rig.init()
a = rig.replica("a", "us-east", "--memory=128MiB", "--hold=all", "--index=t.i=f").ready()


def peak_mib():
    status = Path(f"/proc/{a.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


def query(values):
    return json.dumps({"table": "t", "index": "i", "equals": [0] * values}, separators=",:")


def send(body):
    connection = HTTPConnection("127.0.0.1", a.port)
    connection.request("POST", "/v1/query?timeout_ms=60000", body)
    return connection.getresponse().status


before = peak_mib()
premise(send(query(4_000_000)) == 400, "the query is rejected")
one = peak_mib() - before
with ThreadPoolExecutor(60) as pool:
    premise(400 in set(pool.map(send, [query(400_000)] * 60)), "the queries are rejected")
many = peak_mib() - before
verdict(one > 48 or many > 144, f"a query of 8 MB took {one} MiB, and 60 of 800 kB {many} MiB")
