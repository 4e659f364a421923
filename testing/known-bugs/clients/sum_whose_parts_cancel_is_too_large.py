"""A sum of 0 is refused as having "more than 100 digits", if its rows have 40,000 very different
exponents, each with both signs. queries.md: a sum is exact, and `too_large` only if it takes more
than 100 digits.

Cause: `Search::tally` gives up once the sum so far takes `MAX_SUM_MEMORY`, and all negative numbers
come before all positive ones.

CONTROL=1 uses only 100 exponents."""

import json
import os

from rig import Rig, call, premise, until, verdict

exponents = 100 if os.environ.get("CONTROL") else 40_000
line = '{"table":"t","key":"%s%d","registers":{"v":%s1e%d}}\n'
rows = [
    line % (sign, n, sign, 18 * (10 + n % exponents)) for n in range(40_000) for sign in ("", "-")
]
rig = Rig("none", limit=120)
rig.init()
rig.cli("import", "-", stdin="".join(rows), check=True)
rig.compactor("c")
replica = rig.replica("a", "us-east", "--hold=all", "--index=t.i=v").ready(60)


def query(**more):
    return call(replica.port, "POST", "/v1/query", json.dumps({"table": "t", "index": "i"} | more))


premise(until(lambda: b'"count":80000' in query(count=True)[1], 30), "the index has every row")
status, answer = query(sum=["v"])
premise(status in (200, 413), "the sum is answered")
verdict(b'"sums":{"v":0}' not in answer, f"{status} {answer[:160].decode()}")
