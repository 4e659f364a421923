"""The development store's `Date` stands still after its clock is set back.

The HTTP library keeps a date for each thread, and renews it only once the clock has passed it.
CONTROL=1 sets the clock forward."""

import time
from contextlib import closing
from email.utils import parsedate_to_datetime
from http.client import HTTPConnection

from _faults import CONTROL, Clock
from rig import Rig, verdict

rig = Rig("none", limit=150)
clock, offset = Clock(rig, 0), 3600 if CONTROL else -3600


def lead():
    with closing(HTTPConnection("127.0.0.1", rig.store_port, timeout=30)) as connection:
        connection.request("GET", "/test/absent")
        return (
            parsedate_to_datetime(connection.getresponse().headers["date"]).timestamp()
            - time.time()
        )


for _ in range(100):
    lead()
clock.set(offset)
time.sleep(4)
error = max(abs(lead() - offset) for _ in range(100))
verdict(error > 600, f"`Date` is up to {error:.0f} s from the store's clock")
