"""A session's token, kept up to date by calls and watches that may run at the same time. No I/O.

An answer's token covers the token that its request was sent with, but not those of the answers that
came meanwhile. So the session keeps all that no other covers, joined with dots, and a replica
catches up with each. That is seldom more than two, however many calls are in flight.
"""

import base64
import threading
from functools import lru_cache
from typing import NamedTuple

from ._model import Saved, Version
from ._process import PerProcess

# Room for a token from each of 300 replicas, joined, and well below a replica's limit on headers.
MAX_TOKEN_LENGTH = 16 * 1024
# A token starts with the ids of the database and of a gatherer's term, and ends with a checksum.
TOKEN_FIELDS = slice(16, -4)

# One lock serves all sessions, since it is held only for microseconds and never during I/O.
_lock = PerProcess(threading.Lock)


class Session:
    """All that a sequence of calls has seen."""

    def __init__(self, token: str | None) -> None:
        if token is not None:
            check_token("session token", token)
        self.token = token

    def advance(self, sent: str | None, received: str) -> None:
        """Notes the token of an answer, whose request had the token `sent`."""
        with _lock.get():
            if self.token is None or self.token == sent:
                self.token = received
            else:
                others = set(self.token.split(".")).difference((sent or "").split("."))
                self.token = ".".join(_covering({*others, received}))


class Position(NamedTuple):
    """What a token names: a tide, and one newer segment unless `log` is 0."""

    tide: int
    log: int = 0
    seq: int = 0


def is_covered(token: str | None, version: Version) -> bool:
    """Whether a read at `version` reflects all that `token` names."""
    positions = filter(None, map(decode, token.split(".") if token else []))
    return all(
        tide <= version.tide and (not log or version.includes(Saved(log, seq)))
        for tide, log, seq in positions
    )


def _covering(tokens: set[str]) -> list[str]:
    """The token with the latest tide, and for each log the one with the latest segment."""
    positions = {token: position for token in tokens if (position := decode(token))}
    by_seq = sorted(positions, key=lambda token: (positions[token].seq, positions[token].tide))
    kept = {positions[token].log: token for token in by_seq if positions[token].log}
    if positions:
        kept[0] = max(positions, key=lambda token: (positions[token].tide, positions[token].seq))
    return sorted({*kept.values(), *(tokens - positions.keys())})


@lru_cache(maxsize=256)
def decode(token: str) -> Position | None:
    """Reads a token as `crates/replica/src/session.rs` writes it, or gives `None`."""
    try:
        fields = base64.urlsafe_b64decode(token + "==")[TOKEN_FIELDS]
    except ValueError:
        return None
    match _varints(fields):
        case [tide, 0]:
            return Position(tide)
        case [tide, 1, log, seq, *_] if log:
            return Position(tide, log, seq)
    return None


def _varints(data: bytes) -> list[int]:
    numbers, number, shift = [], 0, 0
    for byte in data:
        number, shift = number | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            numbers.append(number)
            number, shift = 0, 0
    return numbers


def check_token(what: str, token: str) -> None:
    """A header that is malformed or too long breaks the connection, as a failed replica would."""
    if len(token) > MAX_TOKEN_LENGTH:
        raise ValueError(f"this is too long to be a {what}")
    if not (token and token.isascii() and token.isprintable() and token == token.strip()):
        raise ValueError(f"a {what} must be printable ASCII, with no space around it")
