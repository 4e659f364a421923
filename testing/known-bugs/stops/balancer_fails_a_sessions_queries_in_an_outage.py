"""N1, I1: behind the shipped HAProxy file, an outage of the bucket fails no read of a held row,
and a query is such a read. All three replicas hold all rows and the index. Clients write through
the balancer until the bucket goes down. The sessions that wrote at the third replica then fail
every query for the whole outage, although that replica answers them at once.

Cause: the backend `queries` of deploy/haproxy/haproxy.cfg always begins at the first replica. One
that is cut off and lacks the session's last write waits all of `timeout_ms` before it answers
`behind_session`. So the third is asked after 10 s, and a library with one URL gives up after 6 s.

CONTROL=1 gives the library the replicas' own URLs.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from _balancer import SOURCES, begin_outage, post, start_balancer
from rig import Rig, op, premise, until, verdict

from tidemark import Client, ReadFailed

rig = Rig(limit=200)
rig.init()
rig.compactor("c")
replicas = [rig.replica(f"r{n}", "london", "--hold=all", "--index=t.i=d") for n in range(3)]
QUERY = {"table": "t", "index": "i"}
for replica in replicas:
    replica.ready(60)
    is_built = until(lambda it=replica: it.api("POST", "/v1/query", QUERY)[0] == 200, 30)
    premise(is_built, "the index is built")
port = start_balancer(rig, replicas)
tokens, is_writing = {}, True


def write(source):
    while is_writing:
        answer, text = post(port, "/v1/write", {"ops": [op("set", source, "d", value=1)]}, source)
        if answer.status == 200:
            tokens[source] = json.loads(text)["session"]
        else:
            time.sleep(0.2)


def fails(token):
    urls = [it.url for it in replicas] if os.environ.get("CONTROL") else f"http://127.0.0.1:{port}"
    with Client(urls) as db:
        try:
            db.session(token).count("t", "i")
        except ReadFailed:
            return True
    return False


with ThreadPoolExecutor(len(SOURCES)) as threads:
    writers = threads.map(write, SOURCES)
    try:
        premise(until(lambda: len(tokens) == len(SOURCES), 30), "every client has written")
        time.sleep(2)
        begin_outage(rig, replicas)
    finally:
        is_writing = False
    list(writers)
    failed = sum(threads.map(fails, tokens.values()))
verdict(failed, f"{failed} of {len(tokens)} sessions got no answer to a query in 15 s")
