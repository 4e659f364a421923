"""The version vector that a client has last been sent. No I/O.

A vector has an entry for every replica, and changes only with each tide. So a read names the one
that the client has, as with `If-None-Match`, and the answer leaves it out if it is the same.
"""

from typing import Any, NamedTuple

from ._model import TideOfRead, Version


class Vector(NamedTuple):
    """The vector of one tide."""

    id: str
    next_log: int
    logs: dict[int, int]


NO_VECTOR = Vector("0", 0, {})


def complete(sent: Any, known: Vector) -> tuple[Version, Vector]:
    """The version that was `sent` to a request which named `known`, and the vector of its tide."""
    if "logs" in sent:
        known = Vector(sent.get("id", NO_VECTOR.id), sent["next_log"], _by_log(sent["logs"]))
    elif sent["id"] != known.id:
        raise ValueError("the answer names a vector that the request did not")
    tide, plus = sent["tide"], sent.get("plus", {})
    if plus:
        tide = TideOfRead(tide)
        tide.plus = plus
    return Version(tide, known.next_log, known.logs | _by_log(plus)), known


def _by_log(segments: dict[str, int]) -> dict[int, int]:
    return {int(log): seq for log, seq in segments.items()}
