"""Sends the concurrent `get`s of an `AsyncClient`'s sessions as one read, with no timer.

A batch has the calls that begin in one turn of the event loop, so it grows with the load and delays
none. It asks only for cached rows, since one cold row would delay all the others. Whatever the
batch cannot settle, each call then does by itself.
"""

import asyncio
import copy
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, TypeAlias

from . import _calls
from ._errors import ReadFailed
from ._model import Answer, Pull, Row, RowId
from ._session import Session

# More would save the replica little.
MAX_ROWS = 128
# A batch takes no more calls once its tokens have this many bytes, nor any call with more.
MAX_TOKENS_SIZE = 3 << 10

Send: TypeAlias = Callable[[_calls.Call[Any], Session], Awaitable[Any]]


@dataclass
class Batch:
    loop: asyncio.AbstractEventLoop
    rows: list[RowId] = field(default_factory=list)
    callers: list[asyncio.Future[None]] = field(default_factory=list)
    tokens: set[str] = field(default_factory=set)
    """Every token is sent, even one that another covers, so that the replica checks each."""
    tokens_size: int = 0
    answer: Answer[dict[int, Row | None]] | None = None
    received: str | None = None
    error: ReadFailed | None = None

    def has_room(self) -> bool:
        return len(self.rows) < MAX_ROWS and self.tokens_size < MAX_TOKENS_SIZE

    def add(self, row: RowId, token: str | None) -> asyncio.Future[None]:
        self.rows.append(row)
        if token is not None and token not in self.tokens:
            self.tokens.add(token)
            self.tokens_size += len(token) + 1
        self.callers.append(self.loop.create_future())
        return self.callers[-1]

    async def send(self, send: Send) -> None:
        session = Session(".".join(self.tokens) or None)
        try:
            # One row or one token may be the cause of a failure.
            with suppress(TypeError, ValueError):
                self.answer = await send(_calls.batch(self.rows), session)
            self.received = session.token
        except ReadFailed as error:
            if error.is_transient and error.code != "behind_session":
                # The batch has used up the time for retries.
                self.error = error
        finally:
            self.wake()

    def wake(self) -> None:
        for caller in self.callers:
            if not caller.done():
                caller.set_result(None)


class Batches:
    """Shared by the sessions of one client in one process."""

    def __init__(self, send: Send) -> None:
        self._send = send
        self._calls_in_progress = 0
        self._open: Batch | None = None
        self._tasks: set[asyncio.Task[None]] = set()

    async def get(self, row: RowId, pull: Pull, session: Session) -> Answer[Row | None]:
        self._calls_in_progress += 1
        try:
            began = time.monotonic()
            may_join = pull in ("recent", "none") and len(session.token or "") <= MAX_TOKENS_SIZE
            if may_join and self._calls_in_progress > 1:
                answer = await self._get_in_batch(row, pull, session)
                if answer is not None:
                    return answer
            call = _calls.get(row, pull)
            call.began = began
            alone: Answer[Row | None] = await self._send(call, session)
            return alone
        finally:
            self._calls_in_progress -= 1

    async def _get_in_batch(
        self, row: RowId, pull: Pull, session: Session
    ) -> Answer[Row | None] | None:
        batch, loop, sent = self._open, asyncio.get_running_loop(), session.token
        if batch is None or batch.loop is not loop or not batch.has_room():
            batch = self._open = Batch(loop)
            loop.call_soon(self._close, batch)
        index = len(batch.rows)
        await batch.add(row, sent)
        if batch.error is not None:
            raise copy.copy(batch.error)
        answer = batch.answer
        if answer is None or index not in answer.value or (answer.stale and pull == "recent"):
            return None
        assert batch.received is not None
        session.advance(sent, batch.received)
        return Answer(answer.value[index], answer.version, answer.stale, answer.age_ms)

    def _close(self, batch: Batch) -> None:
        if self._open is batch:
            self._open = None
        if len(batch.rows) == 1:
            batch.wake()
            return
        # The event loop keeps only a weak reference to a task.
        task = batch.loop.create_task(batch.send(self._send))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
