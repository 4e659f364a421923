"""Shared by the scripts beside it: acting between a conditional write's stamp and its tide."""

import secrets
import threading

from losing import in_background, puts_segment
from rig import op, premise

PADDING = 20_000


def send_until_stamped(via, replica, body):
    """Sends the write `body` to a `replica` that uses the proxy `via`, and holds its segment's PUT.
    Returns a function that lets the PUT go, and one that waits for the write's status."""
    is_stamped, may_go = threading.Event(), threading.Event()

    def hold(request, forward):
        if puts_segment(request) and len(request.body) > PADDING and not may_go.is_set():
            is_stamped.set()
            may_go.wait()
        return forward()

    via.rule = hold
    padding = op("set", "padding", "text", value=secrets.token_hex(PADDING))
    padded = body | {"ops": [*body["ops"], padding]}
    answer = in_background(lambda: replica.api("POST", "/v1/write?timeout_ms=25000", padded, 40))
    premise(is_stamped.wait(30), "the write is stamped")
    return may_go.set, lambda: answer()[0]
