"""The client for `asyncio`. `Client` describes each call."""

import asyncio
import copy
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from contextlib import asynccontextmanager
from typing import Any, Self, TypeVar

import httpx

from . import _calls
from ._calls import Call
from ._fleet import Fleet, Plan, Reply, Session, Trust, connection_settings
from ._model import Answer, Digest, Event, Fields, Op, Page, Pull, Row, RowId, Saved
from ._process import PerProcess, current_process
from ._watch import Follower

T = TypeVar("T")


class AsyncClient:
    """One session with a database, as `Client` is, for `asyncio`.

    A session is a sequence, so its calls run one at a time. Tasks may share one and will take
    turns; to run side by side, give each a `session()` of its own.
    """

    def __init__(
        self,
        replicas: str | Sequence[str] = "http://127.0.0.1:7400",
        *,
        token: str | None = None,
        tls_ca: Trust = None,
        timeout: float = 5.0,
        retry_for: float = 15.0,
    ) -> None:
        """Takes what `Client` takes. Sends nothing yet."""
        self._fleet = Fleet(replicas, token, timeout, retry_for)
        settings = connection_settings(tls_ca)
        self._http = PerProcess(lambda: httpx.AsyncClient(**settings))
        self._session = Session(None)
        self._turn = PerProcess(asyncio.Lock)
        self._owns_connections = True

    @property
    def session_token(self) -> str | None:
        """Stands for all that this session has seen. Any client's `session()` can take it up."""
        return self._session.token

    def session(self, token: str | None = None) -> Self:
        """Another session on the same connections, going on from `token` or else from this one."""
        other = copy.copy(self)
        other._session = Session(token or self._session.token)
        other._turn = PerProcess(asyncio.Lock)
        other._owns_connections = False
        return other

    async def write(
        self,
        ops: Iterable[Op],
        *,
        if_exists: bool = False,
        idempotency_key: str | None = None,
        pull: Pull = "recent",
    ) -> Saved:
        """As `Client.write`. Cancelling it leaves the write's outcome unknown."""
        return await self._call(_calls.write(ops, if_exists, idempotency_key, pull))

    async def get(self, row: RowId, *, pull: Pull = "recent") -> Answer[Row | None]:
        """One row, or `None` if it does not exist."""
        return await self._call(_calls.get(row, pull))

    async def read(
        self, rows: Iterable[RowId], *, pull: Pull = "recent"
    ) -> Answer[list[Row | None]]:
        """Up to 1,000 rows at one version, in the order asked for."""
        return await self._call(_calls.read(rows, pull))

    async def fields(
        self, row: RowId, *, after: str | None = None, limit: int = 1000, pull: Pull = "recent"
    ) -> Answer[Fields]:
        """One page of a row of any size: up to `limit` registers, counters and set members."""
        return await self._call(_calls.fields(row, after, limit, pull))

    async def page(
        self,
        table: str,
        prefix: str = "",
        *,
        after: str | None = None,
        limit: int = 100,
        pull: Pull = "recent",
    ) -> Answer[Page]:
        """Up to `limit` rows whose keys start with `prefix`, in key order and at one version."""
        return await self._call(_calls.page(table, prefix, after, limit, pull))

    async def scan(
        self,
        table: str,
        prefix: str = "",
        *,
        after: str | None = None,
        page_size: int = 500,
        pull: Pull = "recent",
        on_too_large: Callable[[RowId], object] | None = None,
    ) -> AsyncIterator[Row]:
        """Every row whose key starts with `prefix`. A later page may be newer, but never older."""
        call: Call[Answer[Page]] | None = _calls.page(table, prefix, after, page_size, pull)
        while call is not None:
            page = (await self._call(call)).value
            for row in _calls.rows_of(page, on_too_large):
                yield row
            call = _calls.next_page(call, page)

    async def digest(self, *, pull: Pull = "recent") -> Answer[Digest]:
        """A hash of every row. It reads the whole database, and needs an `admin` token."""
        return await self._call(_calls.digest(pull))

    async def status(self) -> dict[str, Any]:
        """The state of the replica that answers."""
        return await self._call(_calls.status())

    @asynccontextmanager
    async def watch(
        self, table: str, prefix: str = "", *, bookmark: str | None = None, rows: bool = True
    ) -> AsyncIterator["AsyncWatch"]:
        """Changes to the rows that start with `prefix`, from entering the block or a bookmark.

        With `rows=False`, each change is a `KeyChange`, for which the replica reads no row.
        """
        follower = Follower(self._fleet, self._session, table, prefix, bookmark, rows)
        watch = AsyncWatch(self._http, follower)
        await watch._connect()
        try:
            while not follower.has_started():
                await watch._receive()
            yield watch
        finally:
            await watch._close()

    async def aclose(self) -> None:
        """Closes the connections, unless this is a `session()` that only borrows them."""
        if self._owns_connections:
            await self._http.get().aclose()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.aclose()

    async def _call(self, call: Call[T]) -> T:
        async with self._turn.get():
            return await _carry_out(self._http.get(), self._fleet.plan(call, self._session))


class AsyncWatch:
    """As `Watch`, for `async for`. A wait may be cancelled, and no event is lost."""

    def __init__(self, http: PerProcess[httpx.AsyncClient], follower: Follower) -> None:
        self._http = http
        self._follower = follower
        self._receiving: asyncio.Task[None] | None = None
        self._process = current_process()

    @property
    def bookmark(self) -> str:
        """Where another watch can go on after the last event, or from the start of this one."""
        assert self._follower.bookmark is not None
        return self._follower.bookmark

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Event:
        if self._process != current_process():
            raise RuntimeError("this watch belongs to the event loop of the parent process")
        while (event := self._follower.next_event()) is None:
            # In a task of its own, since cancelling a read would close the connection.
            self._receiving = self._receiving or asyncio.create_task(self._receive())
            await asyncio.wait([self._receiving])
            received, self._receiving = self._receiving, None
            received.result()
        return event

    async def _receive(self) -> None:
        try:
            self._follower.feed(await anext(self._chunks))
        except (StopAsyncIteration, httpx.RequestError):
            await self._stream.aclose()
            await self._connect()

    async def _close(self) -> None:
        if self._process != current_process():
            return
        if self._receiving is not None:
            self._receiving.cancel()
            await asyncio.gather(self._receiving, return_exceptions=True)
        await self._stream.aclose()

    async def _connect(self) -> None:
        self._stream = await _carry_out(self._http.get(), self._follower.connect())
        self._chunks = self._stream.aiter_bytes()


async def _carry_out(http: httpx.AsyncClient, plan: Plan[T]) -> T:
    reply: Reply | None = None
    while True:
        try:
            step = plan.send(reply)
        except StopIteration as end:
            result: T = end.value
            return result
        if isinstance(step, httpx.Request):
            reply = await _send(http, step)
        else:
            await asyncio.sleep(step)


async def _send(http: httpx.AsyncClient, request: httpx.Request) -> Reply:
    try:
        is_stream = request.headers.get("Accept") == _calls.EVENT_STREAM
        response = await http.send(request, stream=is_stream)
        if not response.is_success:
            await response.aread()
    except httpx.RequestError as error:
        return error
    return response
