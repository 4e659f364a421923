"""The list of replicas: which one to ask, and whether to ask again.

`Fleet.plan` is a generator that does no I/O. It yields a request to send or a time to sleep, and is
told what came of it, so that the blocking client and the asynchronous one share all of it.
"""

import os
import random
import ssl
import time
from collections.abc import Generator, Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias, TypeVar

import httpx

from ._calls import MALFORMED, Call
from ._errors import NoSuchRow, ReadFailed, TidemarkError, WriteRefused, WriteUnknown

T = TypeVar("T")

Trust: TypeAlias = str | os.PathLike[str] | ssl.SSLContext | None
Reply: TypeAlias = httpx.Response | httpx.RequestError
Plan: TypeAlias = Generator[httpx.Request | float, Reply | None, T]

# A replica answers at its deadline, with an outcome. That is worth waiting a little longer for.
GRACE = 1.0
CONNECT_TIMEOUT = 2.0
# A watched replica says something every five seconds. One that misses two turns is frozen or gone.
SILENCE = 12.0
# Less than a replica keeps an idle connection, so that it never closes one under a write.
IDLE_TIMEOUT = 60.0
READY_CHECK_TIMEOUT = 1.0
# Far longer than any token, and far shorter than a replica's limit on headers.
MAX_TOKEN_LENGTH = 1024
FIRST_PAUSE = 0.05
LONGEST_PAUSE = 1.0

NEVER_SENT = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout)
WRONG_EVERYWHERE = {"invalid", "too_large", "unauthenticated", "forbidden", "no_such_row"}
REPLICA_FAULTS = {"unreachable", "unanswered", "not_ready", "bucket_unreachable"}


@dataclass
class Session:
    """The token of a session's last answer."""

    token: str | None

    def __post_init__(self) -> None:
        if self.token is not None:
            check_token("session token", self.token)


@dataclass(frozen=True)
class Failure:
    """Why one attempt failed."""

    code: str
    detail: str
    refused: bool = False
    """Whether it is certain that the request had no effect."""
    retry_after: float = 0.0

    def as_error(self, call: Call[Any], replica: str) -> TidemarkError:
        kind: type[TidemarkError]
        if not call.is_write:
            kind = ReadFailed
        elif not self.refused:
            kind = WriteUnknown
        else:
            kind = NoSuchRow if self.code == "no_such_row" else WriteRefused
        return kind(self.code, self.detail, replica)


class Fleet:
    """What all the sessions of one client share."""

    def __init__(
        self, replicas: str | Sequence[str], token: str | None, timeout: float, retry_for: float
    ) -> None:
        urls = [replicas] if isinstance(replicas, str) else replicas
        if not urls:
            raise ValueError("name at least one replica")
        self._replicas = [_base_url(url) for url in urls]
        self._current = 0
        self._timeout = timeout
        self.retry_for = retry_for
        self._headers: dict[str, str] = {}
        if token is not None:
            _check_header("bearer token", token)
            self._headers["Authorization"] = f"Bearer {token}"

    def plan(self, call: Call[T], session: Session, first: int | None = None) -> Plan[T]:
        """Goes round the replicas until one answers, or another try would be useless or unsafe.

        It starts at the replica `first`, or else at the one that all sessions are using.
        """
        give_up_at = time.monotonic() + self.retry_for
        first, count = self._current if first is None else first, len(self._replicas)
        made, pause = 0, FIRST_PAUSE
        while True:
            index = (first + made) % count
            made += 1
            reply = yield self._request(self._replicas[index], call, session)
            assert reply is not None
            try:
                if isinstance(reply, httpx.Response) and reply.is_success:
                    result, token = call.decode(reply)
                    session.token = token or session.token
                    return result
                failure = _failure(reply)
            except MALFORMED:
                # Only a replica's own word makes a write refused. A proxy's 502 proves nothing.
                failure = Failure("unanswered", f"something else answered: {reply!r}")

            error = failure.as_error(call, self._replicas[index])
            if failure.code in WRONG_EVERYWHERE:
                raise error
            if index == self._current and (yield from self._is_unfit(index, failure)):
                self._move_on_from(index)
            left = give_up_at - time.monotonic()
            if isinstance(error, WriteUnknown) or (left <= 0 and made >= count):
                raise error from (reply if isinstance(reply, Exception) else None)
            if made % count == 0:
                # At random, so that the clients of a failed replica do not all return together.
                yield min(left, max(pause * random.uniform(0.5, 1), failure.retry_after))
                pause = min(pause * 2, LONGEST_PAUSE)

    def index_of(self, response: httpx.Response) -> int:
        """Which replica gave this answer."""
        urls = [replica + "/v1/" for replica in self._replicas]
        return next(index for index, url in enumerate(urls) if str(response.url).startswith(url))

    def _is_unfit(self, index: int, failure: Failure) -> Plan[bool]:
        """Whether `failure` shows that every session should leave this replica.

        One request can cause some failures by itself, for example with a forged session token.
        Those count only if the replica also says that it is not ready.
        """
        if failure.code in REPLICA_FAULTS:
            return True
        if failure.code == "overloaded" or len(self._replicas) == 1:
            return False
        url, timeout = self._replicas[index] + "/readyz", httpx.Timeout(READY_CHECK_TIMEOUT)
        reply = yield httpx.Request("GET", url, extensions={"timeout": timeout.as_dict()})
        return not (isinstance(reply, httpx.Response) and reply.is_success)

    def _move_on_from(self, index: int) -> None:
        """Starts later calls at the next replica, unless another session has moved on already."""
        if self._current == index:
            self._current = (index + 1) % len(self._replicas)

    def _request(self, replica: str, call: Call[Any], session: Session) -> httpx.Request:
        headers = {**self._headers, **call.headers}
        if session.token is not None:
            headers["Tidemark-Session"] = session.token
        if call.body is not None:
            headers["Content-Type"] = "application/json"
        patience = max(self._timeout + GRACE, SILENCE if call.is_stream else 0)
        timeout = httpx.Timeout(patience, connect=min(CONNECT_TIMEOUT, self._timeout))
        return httpx.Request(
            "GET" if call.body is None else "POST",
            replica + call.path,
            params={**call.params, "timeout_ms": round(self._timeout * 1000)},
            headers=headers,
            content=call.body,
            extensions={"timeout": timeout.as_dict()},
        )


def connection_settings(trust: Trust) -> dict[str, Any]:
    """Arguments for either of httpx's clients."""
    if not isinstance(trust, ssl.SSLContext):
        trust = ssl.create_default_context(cafile=trust)
    limits = httpx.Limits(max_keepalive_connections=100, keepalive_expiry=IDLE_TIMEOUT)
    # A proxy from the environment would hide whether a replica was ever reached.
    return {"verify": trust, "limits": limits, "trust_env": False}


def _failure(reply: Reply) -> Failure:
    if isinstance(reply, NEVER_SENT):
        return Failure("unreachable", f"cannot connect: {reply!r}", refused=True)
    if isinstance(reply, httpx.RequestError):
        return Failure("unanswered", f"no answer came: {reply!r}")
    problem = reply.json()
    seconds = reply.headers.get("Retry-After", "")
    retry_after = float(seconds) if seconds.isdecimal() else 0.0
    refused = problem.get("outcome") == "refused"
    return Failure(str(problem["code"]), str(problem["detail"]), refused, retry_after)


def _base_url(text: str) -> str:
    url = httpx.URL(text)
    if url.scheme not in ("http", "https") or not url.host:
        raise ValueError(f"{text!r} is not a URL such as http://127.0.0.1:7400")
    return str(url).rstrip("/")


def check_token(what: str, token: str) -> None:
    """A header that is malformed or too long breaks the connection, as a failed replica would."""
    if len(token) > MAX_TOKEN_LENGTH:
        raise ValueError(f"this is too long to be a {what}")
    _check_header(what, token)


def _check_header(what: str, value: str) -> None:
    if not (value and value.isascii() and value.isprintable() and value == value.strip()):
        raise ValueError(f"a {what} must be printable ASCII, with no space around it")
