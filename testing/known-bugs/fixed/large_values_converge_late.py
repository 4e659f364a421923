"""After 10 s of 64 KB writes at many replicas, a strong read must succeed within 10 s of the last
one (P5). There is no fault, and the settings are the defaults but for the cache.

See journal/bugs/large_values_converge_late.md. CONTROL=1 writes values of 1 KB. REPLICAS sets how
many replicas write."""

import base64
import http.client
import json
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from rig import Rig, op, premise, until, verdict

REPLICAS, CALLERS_EACH = int(os.environ.get("REPLICAS", 10)), 24
SIZE = 1000 if os.environ.get("CONTROL") else 64_000
NOISE = base64.b64encode(os.urandom(48 << 20)).decode()  # Values must not compress.
rig = Rig("cloud", limit=180)
rig.init()
compactor = rig.compactor("c")
premise(until(compactor.gathers, 60), "the compactor gathers")
replicas = [rig.replica(f"r{n}", "us-east", "--hold=hot", "--disk=64MiB") for n in range(REPLICAS)]
for replica in replicas:
    premise(
        until(lambda it=replica: it.ready(60).write(op("incr", "first", "n", by=1))[0] == 200, 20),
        "a first write",
    )


def caller(number):
    """Writes until the end, one at a time. Returns how many were saved."""
    saved = 0
    with closing(
        http.client.HTTPConnection("127.0.0.1", replicas[number % REPLICAS].port, timeout=30)
    ) as connection:
        while time.time() < end:
            at = random.randrange(len(NOISE) - SIZE)
            body = json.dumps({"ops": [op("set", f"k{number}-{saved}", "v", value="@")]}).replace(
                "@", NOISE[at : at + SIZE]
            )
            connection.request("POST", "/v1/write", body)
            answer = connection.getresponse()
            answer.read()
            saved += answer.status == 200
            time.sleep(0.05 if answer.status == 200 else 0.2)
    return saved


end = time.time() + 10
with ThreadPoolExecutor(REPLICAS * CALLERS_EACH) as pool:
    saved = sum(pool.map(caller, range(REPLICAS * CALLERS_EACH)))
stopped = time.time()
premise(saved > 500, f"writes are saved: {saved}")
is_answered = until(lambda: replicas[0].get("first", "pull=strong")[0] == 200, 60, 0.05)
took = time.time() - stopped
verdict(
    took > 10,
    f"{REPLICAS} replicas saved {saved} writes, of {saved * SIZE / 1e6:.0f} MB in all; "
    f"a strong read {'first succeeded' if is_answered else 'still failed'} {took:.1f} s later",
)
