"""A store serves under 200 requests a second, and queues the rest without ever answering 503.
Replicas then fell behind and refused writes (L9).

Only a 503 or a 429 made a fleet lengthen its gaps. CONTROL=1 sets gaps of 500 ms by hand."""

import collections
import os
import threading
import time

from losing import create, in_background
from proxy import Proxy
from rig import Rig, verdict

rig, turn = Rig("none", limit=150), threading.Lock()
rig.init()
via, gaps = Proxy(rig), ["--tide-gap=500ms", "--push-gap=500ms"] * bool(os.environ.get("CONTROL"))
rig.compactor("c", "us-east", *gaps[:1], env=via.env)
fleet = [rig.replica(f"r{n}", "us-east", *gaps, env=via.env) for n in range(2)]
for node in fleet:
    node.ready(60)


def in_turn(_, forward):
    with turn:
        time.sleep(0.005)
    return forward()


via.rule, waits = in_turn, []
for node in fleet * 200:
    waits.append(in_background(lambda node=node: create(node, "k", seconds=5)))
    time.sleep(0.04)
outcomes = collections.Counter(wait() for wait in waits)
verdict(set(outcomes) != {"saved"}, f"the writes were {dict(outcomes)}")
