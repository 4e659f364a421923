"""Failover and retries: which replica to ask, and whether to ask again.

`Fleet.plan` is a generator that does no I/O. It yields a request to send, a time to sleep or a
queue to wait in, and is told what came of it, so that both clients share all of it.
"""

import math
import random
import time
from collections.abc import Generator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import Any, TypeAlias, TypeVar

from ._admission import Admission, Lane
from ._budget import RetryBudget
from ._calls import MALFORMED, Call
from ._errors import (
    FROM_RECEIPT,
    ConditionFailed,
    KeyExpired,
    NoSuchRow,
    ReadFailed,
    RowDeleted,
    TidemarkError,
    WriteRefused,
    WriteUnknown,
)
from ._health import Condition, Health
from ._http import NotSent, Origin, Request, Response, TransportError
from ._index_hosts import IndexHosts
from ._keys import Attempts, Keys
from ._model import Answer, Saved
from ._session import Session, check_token
from ._vectors import NO_VECTOR, complete
from ._window import Window

T = TypeVar("T")

Reply: TypeAlias = Response | TransportError


@dataclass(frozen=True)
class Background:
    """A step that starts another plan, and does not wait for it."""

    plan: "Plan[None]"


Plan: TypeAlias = Generator[Request | Admission | Background | float, Reply | None, T]

# Longer than a replica takes to recover.
DEFAULT_RETRY_FOR = 15.0
# A replica answers at its deadline, with an outcome. That is worth waiting a little longer for.
GRACE = 1.0
CONNECT_TIMEOUT = 2.0
READY_CHECK_TIMEOUT = 1.0
# A call waits this long for a nearer replica that it avoids to say that it is ready again.
PROBE_TIMEOUT = 0.25
# A distant replica needs longer, since a new connection takes three round trips.
BACKGROUND_PROBE_TIMEOUT = 2.0
# How often a silent replica is asked again, while answers are stale.
RECOVERY_POLL = 0.25
# A replica that returns can give fresh answers before it takes writes.
READY_FOR_READS = "/readyz?for=reads"
# A further attempt needs this much time. With less, it would probably time out, and so turn a
# refused write into an unknown one.
MIN_RETRY_TIME = 1.0
# Timers fire late, so a call's deadline is this much before the end of `retry_for`.
TIMER_SLACK = 0.05
MIN_PAUSE = 0.05
MAX_PAUSE = 1.0
# A call leaves an unresponsive replica out for this many times as long as it waited for it. So a
# replica that is down is in every round, and one that is paused takes little of the call's time.
REST_FACTOR = 3

REPLICA_FAULTS = {
    "unreachable": Condition.UNRESPONSIVE,
    "unanswered": Condition.UNRESPONSIVE,
    "not_ready": Condition.DEGRADED,
    "bucket_unreachable": Condition.DEGRADED,
}


@dataclass(frozen=True)
class Failure:
    """Why one attempt failed."""

    code: str
    detail: str
    refused: bool = False
    """Whether the request was refused, or never sent."""
    retry_after: float = 0.0
    problem: dict[str, Any] = field(default_factory=dict)
    """The replica's answer, if there was one."""
    may_be_repeat: bool = False
    """Whether a proxy may have sent the request before, with another outcome."""
    lacks_index: bool = False
    """Whether the replica at this URL will lack the call's index for as long as it runs."""

    def as_error(self, attempts: Attempts | None, replica: str) -> TidemarkError:
        if attempts is None:
            return ReadFailed(self.code, self.detail, replica)
        if attempts.may_be_stored and not (self.refused and self.code in FROM_RECEIPT):
            if self.code == "key_expired":
                return KeyExpired(self.code, self.detail, replica)
            return WriteUnknown(self.code, self.detail, replica, attempts.key)
        if self.code == "condition_failed":
            index, tide = self.problem["index"], self.problem["tide"]
            return ConditionFailed(self.code, self.detail, replica, index, tide)
        kind = {"no_such_row": NoSuchRow, "row_deleted": RowDeleted}.get(self.code, WriteRefused)
        return kind(self.code, self.detail, replica)


class Fleet:
    """What all the sessions of one client share."""

    def __init__(
        self,
        replicas: str | Sequence[str],
        token: str | None,
        timeout: float,
        retry_for: float | None,
        fail_fast: bool,
        writers: str | Sequence[str] = (),
    ) -> None:
        urls = [replicas] if isinstance(replicas, str) else replicas
        if not urls:
            raise ValueError("name at least one replica")
        self.origins = [Origin(url) for url in urls]
        self.all_origins = list(self.origins)
        # Writes then fail over and keep their keys by the usual rules, among replicas of their own.
        self._for_writes: Fleet | None = None
        if writers:
            order = _in_order_of_use([writers] if isinstance(writers, str) else writers, urls)
            self._for_writes = Fleet(order, token, timeout, retry_for, fail_fast)
            self.all_origins += self._for_writes.origins
        self._health = Health(len(urls))
        self._keys = Keys(len(urls))
        self._budget = RetryBudget()
        self._read_window, self._write_window = Window(), Window()
        self._vector = NO_VECTOR
        self._index_hosts = IndexHosts()
        self._timeout = timeout
        self._fail_fast = fail_fast
        self.retry_for = max(DEFAULT_RETRY_FOR, 3 * timeout) if retry_for is None else retry_for
        self._headers: dict[str, str] = {}
        if token is not None:
            check_token("bearer token", token)
            self._headers["Authorization"] = f"Bearer {token}"

    def plan(self, call: Call[T], session: Session, first: int | None = None) -> Plan[T]:
        """Goes round the replicas until one answers, or another try would be useless.

        It starts at the replica `first`, or else at the nearest one that works.
        """
        if call.is_write and self._for_writes:
            return (yield from self._for_writes.plan(call, session))
        limit = self.retry_for - min(TIMER_SLACK, self.retry_for / 10)
        deadline, sent = (call.began or time.monotonic()) + (limit or math.inf), session.token
        if call.index is not None:
            first = self._index_hosts.get(call.index)
        result, received, index = yield from self._retry(call, session, sent, first, deadline)
        if not call.is_batch:
            self._note_freshness(index, result)
        asked, source, count = {index}, index, len(self.origins)
        while isinstance(result, Answer) and result.stale and call.params["pull"] == "recent":
            first = self._health.take_alternative(asked)
            if first is None or self._spare_time(deadline) <= 0:
                break
            try:
                other, token, index = yield from self._retry(call, session, sent, first, deadline)
            except ReadFailed:
                # No other replica answers, and a stale answer is better than none.
                break
            asked |= {first, index}
            if call.index is not None:
                # The replicas in between have just failed to answer.
                asked |= {(first + step) % count for step in range((index - first) % count)}
            self._note_freshness(index, other)
            if isinstance(other, Answer) and (not other.stale or other.age_ms < result.age_ms):
                result, received, source = other, token, index
        if isinstance(result, Answer) and result.stale and call.params["pull"] == "recent":
            for silent, until in self._health.take_silent():
                yield Background(self._await_recovery(silent, until))
        if call.index is not None:
            self._index_hosts.note(call.index, source)
        if received is not None:
            session.advance(sent, received)
        return result

    def _retry(
        self, call: Call[T], session: Session, token: str | None, first: int | None, deadline: float
    ) -> Plan[tuple[T, str | None, int]]:
        """Sends `call` with `token`. Gives the result, its token, and the replica that answered."""
        count = len(self.origins)
        attempts = Attempts(self._keys, call.key) if call.is_write else None
        window = self._write_window if call.is_write else self._read_window
        if not window.take():
            detail = "the replicas are shedding load, so this call was never sent"
            held = Failure("overloaded", detail, retry_after=MAX_PAUSE)
            may_wait = self.retry_for and not self._fail_fast
            if not may_wait or not (yield from self._pause(0, held, window, deadline)):
                raise held.as_error(attempts, "the client")
        lane = Lane.READS if call.is_quick and not call.is_write else Lane.SLOW
        if not (yield from self._admit(lane, deadline)):
            detail = (
                "the call waited for others in flight until its time was up, and was never sent"
            )
            raise Failure("overloaded", detail).as_error(attempts, "the client")
        yield from self._probe_nearer_replica(deadline)
        order = self._health.order()
        if first is not None:
            order = [(first + step) % count for step in range(count)]
            if call.is_stream:
                # Each replica may take the whole timeout, so a watch may never get to the last.
                order = self._health.better_first(order)
        rounds, made, is_in_doubt = 0, 0, False
        rest_ends: dict[int, float] = {}
        without_index: set[int] = set()
        while True:
            if attempts and not attempts.may_be_stored and not self._keys.has_clock:
                yield from self._find_clock(deadline)
                if self._keys.has_clock:
                    order, made = self._health.order(), 0
            index, sent, timeout = order[made], time.monotonic(), self._timeout
            if call.is_quick and count > 1 and self.retry_for:
                timeout = min(timeout, self._health.short_timeout(index) * 2 ** min(rounds, 8))
            obstacle = None
            if attempts and not attempts.may_be_stored:
                obstacle = yield from self._send_empty_write(index, call, timeout, deadline)
            key = attempts.key_for(None if call.is_conditional else index) if attempts else None
            known = self._vector
            if call.is_read:
                call.headers["Tidemark-Known-Vector"] = known.id
            request = self._request(self.origins[index], call, token, key, timeout, deadline)
            reply = (yield request) if obstacle is None else obstacle
            assert reply is not None
            try:
                if isinstance(reply, Response) and reply.is_success:
                    if call.is_read:
                        reply.json["version"], self._vector = complete(reply.json["version"], known)
                    result, received = call.decode(reply)
                    if attempts:
                        self._keys.learn(index, reply.json, sent)
                    if call.is_quick:
                        self._health.note_latency(index, time.monotonic() - sent)
                    self._budget.note_success()
                    window.note_success()
                    return result, received, index
                failure = _failure(reply)
                self._keys.learn(index, failure.problem, sent)
            except MALFORMED:
                # Only a replica's answer makes a write refused. A proxy's 502 proves nothing.
                failure = Failure("unanswered", f"something else answered: {reply!r}")
            if obstacle is not None:
                failure = replace(failure, refused=True, may_be_repeat=False)

            rest_ends[index] = time.monotonic() + REST_FACTOR * (time.monotonic() - sent)
            # An error such as `no_such_row` shows data, as an answer does.
            if isinstance(shown := failure.problem.get("session"), str):
                session.advance(token, shown)
            has_clock = "clock" in failure.problem
            is_misdated = attempts and attempts.failed(
                failure.code, failure.refused, has_clock, failure.may_be_repeat
            )
            error = failure.as_error(attempts, self.origins[index].url)
            is_behind_batch = call.is_batch and failure.code == "behind_session"
            if failure.lacks_index:
                without_index.add(index)
            if (
                is_behind_batch
                or len(without_index) == count
                or not (error.is_transient or is_misdated)
            ):
                raise error
            yield from self._avoid_if_at_fault(index, failure, deadline)

            made += 1
            if attempts and (rounds, made) == (0, 1):
                yield from self._admit(Lane.RESENDS, deadline)
            if made == len(order):
                self._budget.note_failed_round()
            elif failure.code == "overloaded" and not self._budget.take_retry():
                made = len(order)
            if made == len(order) and failure.problem.get("shedding"):
                window.note_shed_round()
            elif failure.problem.get("shedding"):
                window.note_failover()
            is_in_doubt |= call.is_write and not failure.refused
            is_last_round = not self.retry_for or (
                self._fail_fast and not is_in_doubt and not is_misdated
            )
            is_over = self._spare_time(deadline) <= 0
            if not is_over and made == len(order):
                pause = self._pause(rounds, failure, window, deadline)
                is_over = is_last_round or not (yield from pause)
            if is_over:
                raise error from (reply if isinstance(reply, Exception) else None)
            if made == len(order):
                rounds, made = rounds + 1, 0
                yield from self._probe_nearer_replica(deadline)
                resting = [at for at, end in rest_ends.items() if time.monotonic() < end]
                order = self._health.order_without(resting)

    def _pause(self, rounds: int, failure: Failure, window: Window, deadline: float) -> Plan[bool]:
        """Waits after a failed round until the budget allows another. Says whether it does."""
        while (spare := self._spare_time(deadline)) > 0:
            # Jitter, so that the clients of a failed replica do not all return together.
            longest = max(min(MIN_PAUSE * 2 ** min(rounds, 8), MAX_PAUSE), 2 * failure.retry_after)
            yield min(spare, longest * random.uniform(0.5, 1))
            if self._budget.take_retry() and window.take():
                return True
            rounds += 1
        return False

    def _admit(self, lane: Lane, deadline: float) -> Plan[bool]:
        """Waits for a permit in `lane`. Says whether there is still time for an attempt."""
        yield Admission(lane, self._spare_time(deadline))
        return self._spare_time(deadline) > 0

    def _spare_time(self, deadline: float) -> float:
        """How long until it is too late to start another attempt."""
        return deadline - time.monotonic() - min(MIN_RETRY_TIME, self.retry_for / 4)

    def _note_freshness(self, index: int, result: object) -> None:
        """Notes what `result` shows of its replica."""
        if isinstance(result, Answer) and result.stale:
            self._avoid(index, Condition.DEGRADED)
        elif isinstance(result, Answer | Saved):
            self._health.set(index, Condition.WORKING)

    def _avoid_if_at_fault(self, index: int, failure: Failure, deadline: float) -> Plan[None]:
        """Makes every session avoid this replica, if `failure` is the replica's fault.

        One request can cause some failures by itself, for example with a forged session token.
        Those count only if the replica also says that it is not ready.
        """
        if failure.code in REPLICA_FAULTS:
            self._avoid(index, REPLICA_FAULTS[failure.code])
        elif failure.code not in ("overloaded", "contended") and len(self.origins) > 1:
            is_ready = yield from self._is_ready(index, READY_CHECK_TIMEOUT, deadline)
            if not is_ready:
                self._avoid(index, Condition.DEGRADED)

    def _avoid(self, index: int, condition: Condition) -> None:
        self._health.set(index, condition)
        self._keys.forget_home(index)

    def _probe_nearer_replica(self, deadline: float) -> Plan[None]:
        """Asks whether an avoided replica is ready again."""
        index = self._health.take_probe() if len(self.origins) > 1 else None
        if index is None:
            return
        reply = yield from self._ask_ready(index, PROBE_TIMEOUT, deadline)
        if not isinstance(reply, Response):
            yield Background(self._probe_patiently(index))
        elif reply.is_success:
            self._health.set(index, Condition.WORKING)

    def _probe_patiently(self, index: int) -> Plan[None]:
        if (yield from self._is_ready(index, BACKGROUND_PROBE_TIMEOUT, math.inf)):
            self._health.set(index, Condition.WORKING)

    def _await_recovery(self, index: int, until: float) -> Plan[None]:
        """Waits for a silent replica, which a stale read has left out."""
        while (left := until - time.monotonic()) > 0:
            if (yield from self._is_ready(index, left, math.inf, READY_FOR_READS)):
                self._health.set(index, Condition.WORKING)
                return
            yield RECOVERY_POLL

    def _find_clock(self, deadline: float) -> Plan[None]:
        """Asks the replicas in turn for the clock and their home, until one tells them.

        Behind a proxy a key can never be replaced, so this machine's clock dates one only as a last
        resort. The attempt keeps the time that it needs.
        """
        end = time.monotonic() + self._spare_time(deadline)
        for index in self._health.order():
            if self._keys.has_clock or time.monotonic() >= end:
                return
            short = self._health.short_timeout(index) if len(self.origins) > 1 else math.inf
            sent = time.monotonic()
            timeout = min(self._timeout / 2, short, (end - sent) / 2)
            reply = yield from self._ask_ready(index, timeout, end)
            if not isinstance(reply, Response):
                # One that fails at once costs the write no time, and may yet take it.
                if time.monotonic() - sent >= timeout / 2:
                    self._avoid(index, Condition.UNRESPONSIVE)
            elif reply.is_success:
                self._health.set(index, Condition.WORKING)

    def _send_empty_write(
        self, index: int, call: Call[Any], timeout: float, deadline: float
    ) -> Plan[Reply | None]:
        """Asks for the clock on the path of the write, if `/readyz` has not told it.

        Returns the reply if the write must not follow, since its key could not be replaced.
        """
        if self._keys.has_clock:
            return None
        empty, sent = replace(call, body=b""), time.monotonic()
        reply = yield self._request(self.origins[index], empty, None, None, timeout, deadline)
        assert reply is not None
        with suppress(*MALFORMED):
            failure = _failure(reply)
            self._keys.learn(index, failure.problem, sent)
            is_direct = failure.problem and not failure.may_be_repeat
            if is_direct or not failure.as_error(None, "").is_transient:
                return None
        return None if isinstance(reply, Response) and reply.is_success else reply

    def _is_ready(
        self, index: int, timeout: float, deadline: float, path: str = "/readyz"
    ) -> Plan[bool]:
        reply = yield from self._ask_ready(index, timeout, deadline, path)
        return isinstance(reply, Response) and reply.is_success

    def _ask_ready(
        self, index: int, timeout: float, deadline: float, path: str = "/readyz"
    ) -> Plan[Reply | None]:
        """Asks a replica whether it is ready. If so, it also tells its home and clock."""
        origin, now = self.origins[index], time.monotonic()
        end = now + min(timeout, (deadline - now) / 2)
        reply = yield Request(origin, origin.encode(path, {}, None), end, end, end)
        if not (isinstance(reply, Response) and reply.is_success):
            return reply
        with suppress(*MALFORMED):
            self._keys.learn(index, reply.json, now)
        return reply

    def _request(
        self,
        origin: Origin,
        call: Call[Any],
        session: str | None,
        key: str | None,
        timeout: float,
        deadline: float,
    ) -> Request:
        headers = {**self._headers, **call.headers}
        if key is not None:
            # HTTP drops the spaces around a header's value, and a replica drops one pair of quotes.
            needs_quotes = key.startswith((" ", '"')) or key.endswith(" ")
            headers["Idempotency-Key"] = f'"{key}"' if needs_quotes else key
        if session is not None:
            headers["Tidemark-Session"] = session
        now = time.monotonic()
        # The replica's answer at its own deadline must still arrive before the call's.
        timeout = min(timeout, 0.8 * (deadline - now))
        # A short timeout is for leaving a paused replica, so it does not cover a long body.
        body_deadline = min(deadline, now + self._timeout + GRACE)
        head_deadline = now + timeout + min(GRACE, timeout / 4)
        if timeout == self._timeout:
            head_deadline = body_deadline
        data = origin.encode(call.target(timeout), headers, call.body)
        connect_deadline = now + min(CONNECT_TIMEOUT, timeout)
        return Request(origin, data, connect_deadline, head_deadline, body_deadline, call.is_stream)


def _in_order_of_use(writers: Sequence[str], replicas: Sequence[str]) -> list[str]:
    """The writers in a random order, which spreads the clients over them, and then the others."""
    urls = [*random.sample(writers, len(writers)), *replicas]
    return list(dict.fromkeys(Origin(url).url for url in urls))


def _failure(reply: Reply) -> Failure:
    if isinstance(reply, NotSent):
        return Failure("unreachable", f"cannot connect: {reply}", refused=True)
    if isinstance(reply, TransportError):
        return Failure("unanswered", f"no answer came: {reply}")
    problem = reply.json
    seconds = reply.headers.get(b"retry-after", b"")
    retry_after = float(seconds) if seconds.isdigit() else 0.0
    refused = problem.get("outcome") == "refused"
    code = "row_deleted" if problem.get("deleted") else str(problem["code"])
    lacks_index = problem.get("no_index") == reply.connection_id.decode()
    detail = str(problem["detail"])
    return Failure(code, detail, refused, retry_after, problem, not reply.is_direct, lacks_index)
