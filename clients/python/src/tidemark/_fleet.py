"""The list of replicas: which one to ask, and whether to ask again.

`Fleet.plan` is a generator that does no I/O. It yields a request to send or a time to sleep, and is
told what came of it, so that the blocking client and the asynchronous one share all of it.
"""

import os
import random
import ssl
import time
from collections.abc import Generator, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeAlias, TypeVar

import httpx

from ._calls import MALFORMED, Call
from ._errors import SETTLED, NoSuchRow, ReadFailed, TidemarkError, WriteRefused, WriteUnknown
from ._health import Condition, Health
from ._keys import Copies, Keys
from ._model import Answer, Saved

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
# A call waits this long for a nearer replica that it had left to say that it is ready again.
PROBE_TIMEOUT = 0.25
# Far longer than any token, and far shorter than a replica's limit on headers.
MAX_TOKEN_LENGTH = 1024
FIRST_PAUSE = 0.05
LONGEST_PAUSE = 1.0

NEVER_SENT = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout)
REPLICA_FAULTS = {
    "unreachable": Condition.SILENT,
    "unanswered": Condition.SILENT,
    "not_ready": Condition.UNFIT,
    "bucket_unreachable": Condition.UNFIT,
}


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
    problem: dict[str, Any] = field(default_factory=dict)
    """The replica's answer, if there was one."""

    def as_error(self, copies: Copies | None, replica: str) -> TidemarkError:
        if copies is None:
            return ReadFailed(self.code, self.detail, replica)
        if copies.may_be_stored and self.code not in SETTLED:
            return WriteUnknown(self.code, self.detail, replica, copies.key)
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
        self._health = Health(len(urls))
        self._keys = Keys(len(urls))
        self._timeout = timeout
        self.retry_for = retry_for
        self._headers: dict[str, str] = {}
        if token is not None:
            _check_header("bearer token", token)
            self._headers["Authorization"] = f"Bearer {token}"

    def plan(self, call: Call[T], session: Session, first: int | None = None) -> Plan[T]:
        """Goes round the replicas until one answers, or another try would be useless.

        It starts at the replica `first`, or else at the nearest one that works.
        """
        if call.key is not None:
            check_token("idempotency key", call.key)
        result, token, index = yield from self._persist(call, session, first)
        while self._note_freshness(index, result) and call.params["pull"] == "recent":
            stale_index = index
            try:
                result, token, index = yield from self._persist(call, session, None)
            except ReadFailed:
                break
            # No other replica answers, and a stale answer is better than none.
            if index == stale_index:
                break
        session.token = token or session.token
        return result

    def _persist(
        self, call: Call[T], session: Session, first: int | None
    ) -> Plan[tuple[T, str | None, int]]:
        """Gives the result, its session token, and the replica that answered."""
        yield from self._probe_nearer_replica()
        give_up_at, count = time.monotonic() + self.retry_for, len(self._replicas)
        copies = Copies(self._keys, call.key) if call.is_write else None
        order = self._health.order()
        if first is not None:
            order = [(first + step) % count for step in range(count)]
        rounds, made, pause = 0, 0, FIRST_PAUSE
        while True:
            index, sent, timeout = order[made], time.monotonic(), self._timeout
            if call.is_quick and count > 1 and sent < give_up_at:
                timeout = min(timeout, self._health.short_timeout(index) * 2 ** min(rounds, 8))
            key = copies.key_for(index) if copies else None
            reply = yield self._request(self._replicas[index], call, session, timeout, key)
            assert reply is not None
            elapsed = time.monotonic() - sent
            try:
                if isinstance(reply, httpx.Response) and reply.is_success:
                    result, token = call.decode(reply)
                    if copies:
                        self._keys.learn(index, reply.json())
                    if call.is_quick:
                        self._health.note_latency(index, elapsed)
                    return result, token, index
                failure = _failure(reply)
                self._keys.learn(index, failure.problem)
            except MALFORMED:
                # Only a replica's own word makes a write refused. A proxy's 502 proves nothing.
                failure = Failure("unanswered", f"something else answered: {reply!r}")

            has_clock = "clock" in failure.problem
            is_misdated = copies and copies.failed(failure.code, failure.refused, has_clock)
            error = failure.as_error(copies, self._replicas[index])
            if not error.is_transient and not is_misdated:
                raise error
            yield from self._leave_if_unfit(index, failure)

            made += 1
            left = max(give_up_at - time.monotonic(), 0.0)
            was_cut_short = timeout < self._timeout and elapsed >= timeout
            if left == 0 and (rounds > 0 or made == count) and not was_cut_short:
                raise error from (reply if isinstance(reply, Exception) else None)
            if made == len(order):
                # At random, so that the clients of a failed replica do not all return together.
                yield min(left, max(pause * random.uniform(0.5, 1), failure.retry_after))
                rounds, made, pause = rounds + 1, 0, min(pause * 2, LONGEST_PAUSE)
                yield from self._probe_nearer_replica()
                order = self._health.order_without_silent()

    def index_of(self, response: httpx.Response) -> int:
        """Which replica gave this answer."""
        urls = [replica + "/v1/" for replica in self._replicas]
        return next(index for index, url in enumerate(urls) if str(response.url).startswith(url))

    def _note_freshness(self, index: int, result: object) -> bool:
        """Notes what `result` shows of its replica. Says whether another may give a fresher one."""
        if isinstance(result, Answer) and result.stale:
            self._leave(index, Condition.UNFIT)
            return self._health.is_any_working()
        if isinstance(result, Answer | Saved):
            self._health.set(index, Condition.WORKING)
        return False

    def _leave_if_unfit(self, index: int, failure: Failure) -> Plan[None]:
        """Has every session leave this replica, if `failure` is the replica's fault.

        One request can cause some failures by itself, for example with a forged session token.
        Those count only if the replica also says that it is not ready.
        """
        if failure.code in REPLICA_FAULTS:
            self._leave(index, REPLICA_FAULTS[failure.code])
        elif failure.code != "overloaded" and len(self._replicas) > 1:
            is_ready = yield from self._is_ready(index, READY_CHECK_TIMEOUT)
            if not is_ready:
                self._leave(index, Condition.UNFIT)

    def _leave(self, index: int, condition: Condition) -> None:
        self._health.set(index, condition)
        self._keys.forget_home(index)

    def _probe_nearer_replica(self) -> Plan[None]:
        """Asks whether a replica that was left is ready again."""
        index = self._health.take_probe() if len(self._replicas) > 1 else None
        if index is not None and (yield from self._is_ready(index, PROBE_TIMEOUT)):
            self._health.set(index, Condition.WORKING)

    def _is_ready(self, index: int, timeout: float) -> Plan[bool]:
        url, limits = self._replicas[index] + "/readyz", httpx.Timeout(timeout).as_dict()
        reply = yield httpx.Request("GET", url, extensions={"timeout": limits})
        return isinstance(reply, httpx.Response) and reply.is_success

    def _request(
        self, replica: str, call: Call[Any], session: Session, timeout: float, key: str | None
    ) -> httpx.Request:
        headers = {**self._headers, **call.headers}
        if key is not None:
            headers["Idempotency-Key"] = key
        if session.token is not None:
            headers["Tidemark-Session"] = session.token
        if call.body is not None:
            headers["Content-Type"] = "application/json"
        grace = GRACE if timeout == self._timeout else min(GRACE, timeout / 4)
        patience = max(timeout + grace, SILENCE if call.is_stream else 0)
        limits = httpx.Timeout(patience, connect=min(CONNECT_TIMEOUT, timeout))
        return httpx.Request(
            "GET" if call.body is None else "POST",
            replica + call.path,
            params={**call.params, "timeout_ms": round(timeout * 1000)},
            headers=headers,
            content=call.body,
            extensions={"timeout": limits.as_dict()},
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
    return Failure(str(problem["code"]), str(problem["detail"]), refused, retry_after, problem)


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
