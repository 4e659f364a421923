"""Behind a proxy that never answers `/readyz`, a client with a wrong clock saves its first write.

It must not date the key by its own clock, since the proxy could repeat that key.
CONTROL=1 passes `/readyz` on."""

import time

from _clients import client_behind_proxy, judge_write
from _faults import CONTROL


def rule(request, forward):
    return time.sleep(60) if request.path == "/readyz" and not CONTROL else forward()


db, now = client_behind_proxy(rule), time.time
time.time = lambda: now() - 7200
judge_write(db)
