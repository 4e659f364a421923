"""Sending requests on an `asyncio` event loop."""

import asyncio
import math
import ssl
import threading
import time
from collections.abc import Coroutine
from contextlib import suppress
from typing import Any, NamedTuple, cast

from ._admission import Lanes, make_lanes
from ._http import (
    STREAM_TIMEOUT,
    NotSent,
    Origin,
    Parser,
    Request,
    Response,
    TransportError,
    connection_id,
)
from ._pool import Pool


class Connection(asyncio.Protocol):
    """One connection, which carries one request at a time.

    A waiting request keeps few objects alive, since thousands of requests wait at once, and their
    objects decide how often the garbage collector stops the process.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._parser = Parser()
        self._response: Response | None = None
        self._failure: str | None = None
        self._waiter: asyncio.Future[Response] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._deadline = self._timer_deadline = math.inf

    def exchange(self, request: Request) -> asyncio.Future[Response]:
        """Sends the request. Is done once its answer is complete, or its stream is open."""
        self._response = self._parser.response = Response(request, self._id)
        self._transport.write(request.data)
        return self._wait(request.head_deadline)

    async def read(self) -> bytes:
        """More of an open stream. Raises `TransportError` at its end."""
        response, deadline = self._response, time.monotonic() + STREAM_TIMEOUT
        assert response is not None
        while not response.chunks:
            if response.is_complete:
                raise TransportError("the stream has ended")
            self._transport.resume_reading()
            await self._wait(deadline)
        return response.take_body()

    def is_usable(self) -> bool:
        return self._failure is None and not self._transport.get_write_buffer_size()

    def close(self) -> None:
        if not self._loop.is_closed():
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        # A connection that has been reset already has no peer.
        ends = (transport.get_extra_info(name) or ("", 0) for name in ("sockname", "peername"))
        self._id = connection_id(*ends)

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed(data)
        except TransportError as error:
            self._fail(str(error))
            return
        response = self._response
        assert response is not None
        if response.is_open_stream:
            # A stream that nobody reads must not fill the memory.
            self._transport.pause_reading()
        elif response.is_complete:
            self._response = None
        else:
            self._deadline = response.deadline
            return
        if waiter := self._take_waiter():
            waiter.set_result(response)

    def eof_received(self) -> None:
        self.data_received(b"")
        self._fail("the connection was closed")

    def connection_lost(self, error: Exception | None) -> None:
        self._fail(f"the connection was lost: {error!r}")

    def _wait(self, deadline: float) -> asyncio.Future[Response]:
        if self._failure is not None:
            raise TransportError(self._failure)
        self._waiter, self._deadline = self._loop.create_future(), deadline
        # One timer serves many requests. It is moved only if it would fire too late.
        if deadline < self._timer_deadline:
            self._set_timer(deadline)
        return self._waiter

    def _take_waiter(self) -> asyncio.Future[Response] | None:
        waiter, self._waiter = self._waiter, None
        return None if waiter is None or waiter.cancelled() else waiter

    def _set_timer(self, deadline: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._timer_deadline = None, deadline
        if deadline < math.inf:
            self._timer = self._loop.call_later(deadline - time.monotonic(), self._on_timer)

    def _on_timer(self) -> None:
        if self._waiter is None:
            self._set_timer(math.inf)
        elif time.monotonic() < self._deadline:
            self._set_timer(self._deadline)
        else:
            self._fail("timed out")

    def _fail(self, why: str) -> None:
        self._failure = self._failure or why
        self._set_timer(math.inf)
        self.close()
        if waiter := self._take_waiter():
            waiter.set_exception(TransportError(why))


class _LoopState(NamedTuple):
    pool: Pool[Connection]
    lanes: Lanes
    thread: threading.Thread
    tasks: set[asyncio.Task[None]]


class Transport:
    """The connections of one client in one process.

    Each event loop has its own, and its own lanes, since several may run at once in threads.
    """

    def __init__(self, origins: list[Origin], tls: ssl.SSLContext | None) -> None:
        self._origins = origins
        self._tls = tls
        self._by_loop: dict[asyncio.AbstractEventLoop, _LoopState] = {}
        self._is_closed = False

    def lanes(self) -> Lanes:
        return self._of_running_loop().lanes

    def spawn(self, work: Coroutine[Any, Any, None]) -> None:
        """Runs `work` in a task, and keeps that from being collected."""
        tasks, task = self._of_running_loop().tasks, asyncio.create_task(work)
        tasks.add(task)
        task.add_done_callback(tasks.discard)

    async def send(self, request: Request) -> Response:
        """Sends the request once. Raises `TransportError`."""
        origin, pool = request.origin, self._of_running_loop().pool
        connection = pool.take(origin) or await self._connect(origin, request.connect_deadline)
        try:
            response = await connection.exchange(request)
        except BaseException as error:
            pool.discard(connection, origin, error)
            raise
        pool.release(connection, response)
        return response

    def close(self) -> None:
        """Has each event loop close its own connections."""
        self._is_closed = True
        for loop in self._by_loop.copy():
            self._forget(loop)

    def _forget(self, loop: asyncio.AbstractEventLoop) -> None:
        """Closes the connections of `loop`. If it never runs again, they are collected with it."""
        if (state := self._by_loop.pop(loop, None)) is None:
            return
        if loop is asyncio.get_running_loop():
            state.pool.close()
            return
        # The loop may have been closed.
        with suppress(RuntimeError):
            loop.call_soon_threadsafe(state.pool.close)

    def _of_running_loop(self) -> _LoopState:
        if self._is_closed:
            raise RuntimeError("the client is closed")
        loop = asyncio.get_running_loop()
        if (state := self._by_loop.get(loop)) is None:
            thread = threading.current_thread()
            # A program need not close a loop, so each living thread keeps only its latest.
            for earlier, its in self._by_loop.copy().items():
                is_left = its.thread is thread or not its.thread.is_alive()
                if earlier.is_closed() or (is_left and not earlier.is_running()):
                    self._forget(earlier)
            state = self._by_loop[loop] = _LoopState(
                Pool(self._origins), make_lanes(), thread, set()
            )
        return state

    async def _connect(self, origin: Origin, deadline: float) -> Connection:
        loop, tls = asyncio.get_running_loop(), self._tls if origin.is_tls else None
        try:
            async with asyncio.timeout(deadline - time.monotonic()):
                _, connection = await loop.create_connection(
                    Connection, origin.host, origin.port, ssl=tls
                )
        except OSError as error:
            raise NotSent(repr(error)) from error
        return connection
