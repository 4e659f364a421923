"""The client for `asyncio`. `Client` describes each call."""

import asyncio
import copy
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from contextlib import asynccontextmanager, suppress
from typing import Any, Self, TypeVar, cast

from . import _calls
from ._admission import Admission, Permit
from ._async_transport import Connection, Transport
from ._batches import Batches
from ._calls import Call, KeyRange, Query
from ._fleet import Background, Fleet, Plan, Reply
from ._http import Request, TransportError, Trust, tls_context
from ._live import LiveCursor, LiveRows
from ._model import (
    Answer,
    Condition,
    Digest,
    Event,
    Fields,
    Groups,
    Op,
    Page,
    Pull,
    Row,
    RowId,
    Saved,
    Totals,
)
from ._process import PerProcess
from ._rows import AsyncRows
from ._session import Session
from ._watch import WatchCursor

T = TypeVar("T")


class AsyncClient:
    """One session with a database, as `Client` is, for `asyncio`.

    Tasks may share one, even those of several event loops, and their calls run side by side.
    """

    def __init__(
        self,
        replicas: str | Sequence[str] = "http://127.0.0.1:7400",
        *,
        token: str | None = None,
        tls_ca: Trust = None,
        timeout: float = 5.0,
        retry_for: float | None = None,
        fail_fast: bool = False,
        writers: str | Sequence[str] = (),
    ) -> None:
        """Takes what `Client` takes. Sends nothing yet."""
        self._fleet = Fleet(replicas, token, timeout, retry_for, fail_fast, writers)
        origins = self._fleet.all_origins
        tls = tls_context(origins, tls_ca)
        self._http = PerProcess(lambda: Transport(origins, tls))
        self._batches = PerProcess(lambda: Batches(self._call_in))
        self._session = Session(None)
        self._owns_connections = True

    @property
    def session_token(self) -> str | None:
        """Stands for all that this session has seen. Any client's `session()` can resume it."""
        return self._session.token

    def session(self, token: str | None = None) -> Self:
        """Another session on the same connections, going on from `token` or else from this one."""
        other = copy.copy(self)
        other._session = Session(token or self._session.token)
        other._owns_connections = False
        return other

    async def write(
        self,
        ops: Iterable[Op],
        *,
        only_if: Iterable[Condition] | None = None,
        # Keeps a deleted row deleted, a gain that has no figure. Off because such a write cannot
        # create a row, and a miss waits as a strong read does: 559 ms in place of 114 near the
        # bucket. Turn it on to update a row that someone else may delete. See
        # journal/keyed-writes.md.
        if_exists: bool | Iterable[RowId] = False,
        idempotency_key: str | None = None,
        pull: Pull = "recent",
    ) -> Saved:
        """As `Client.write`. Cancelling it leaves the write's outcome unknown."""
        return await self._call(_calls.write(ops, only_if, if_exists, idempotency_key, pull))

    async def get(self, row: RowId, *, pull: Pull = "recent") -> Answer[Row | None]:
        """One row, or `None` if it does not exist."""
        return await self._batches.get().get(row, pull, self._session)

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
        before: str | None = None,
        reverse: bool = False,
        limit: int = 100,
        pull: Pull = "recent",
    ) -> Answer[Page]:
        """Up to `limit` rows whose keys start with `prefix`, in key order and at one version."""
        keys = KeyRange(prefix, after, before, reverse)
        return await self._call(_calls.page(table, keys, limit, pull))

    def scan(
        self,
        table: str,
        prefix: str = "",
        *,
        after: str | None = None,
        before: str | None = None,
        reverse: bool = False,
        page_size: int = 500,
        pull: Pull = "recent",
        on_too_large: Callable[[RowId], object] | None = None,
    ) -> AsyncRows:
        """Every row whose key starts with `prefix`. A later page may be newer, but never older."""
        keys = KeyRange(prefix, after, before, reverse)
        return AsyncRows(self._call, _calls.scan(table, keys, page_size, pull), on_too_large)

    async def query_page(
        self,
        table: str,
        index: str,
        equals: Sequence[object] = (),
        *,
        from_: object = None,
        to: object = None,
        prefix: str = "",
        reverse: bool = False,
        after: str | None = None,
        limit: int = 100,
        pull: Pull = "recent",
    ) -> Answer[Page]:
        """As `Client.query_page`."""
        query = Query(table, index, equals, from_, to, prefix, reverse)
        return await self._call(_calls.query_page(query, after, limit, pull))

    def query(
        self,
        table: str,
        index: str,
        equals: Sequence[object] = (),
        *,
        from_: object = None,
        to: object = None,
        prefix: str = "",
        reverse: bool = False,
        after: str | None = None,
        page_size: int = 500,
        pull: Pull = "recent",
        on_too_large: Callable[[RowId], object] | None = None,
    ) -> AsyncRows:
        """As `Client.query`."""
        query = Query(table, index, equals, from_, to, prefix, reverse)
        return AsyncRows(self._call, _calls.query(query, after, page_size, pull), on_too_large)

    async def count(
        self,
        table: str,
        index: str,
        equals: Sequence[object] = (),
        *,
        from_: object = None,
        to: object = None,
        prefix: str = "",
        pull: Pull = "recent",
    ) -> Answer[int]:
        """How many rows `query` would find, at one version."""
        query = Query(table, index, equals, from_, to, prefix)
        return await self._call(_calls.count(query, pull))

    async def sum(
        self,
        table: str,
        index: str,
        equals: Sequence[object] = (),
        *,
        fields: Sequence[str],
        from_: object = None,
        to: object = None,
        prefix: str = "",
        pull: Pull = "recent",
    ) -> Answer[Totals]:
        """As `Client.sum`."""
        query = Query(table, index, equals, from_, to, prefix)
        return await self._call(_calls.totals(query, fields, pull))

    async def groups(
        self,
        table: str,
        index: str,
        equals: Sequence[object] = (),
        *,
        sum: Sequence[str] = (),
        from_: object = None,
        to: object = None,
        prefix: str = "",
        reverse: bool = False,
        after: str | None = None,
        limit: int = 100,
        pull: Pull = "recent",
    ) -> Answer[Groups]:
        """As `Client.groups`."""
        query = Query(table, index, equals, from_, to, prefix, reverse)
        return await self._call(_calls.groups(query, sum, after, limit, pull))

    async def tables(self, *, pull: Pull = "recent") -> Answer[list[str]]:
        """The names of the tables that have any row, in order."""
        return await self._call(_calls.tables(pull))

    async def digest(self, *, pull: Pull = "recent") -> Answer[Digest]:
        """A hash of every row. It reads the whole database, and needs an `admin` token."""
        return await self._call(_calls.digest(pull))

    async def status(self) -> dict[str, Any]:
        """The state of the replica that answers."""
        return await self._call(_calls.status())

    @asynccontextmanager
    async def watch(
        self,
        table: str,
        prefix: str = "",
        *,
        bookmark: str | None = None,
        rows: bool = True,
        shard: tuple[int, int] | None = None,
    ) -> AsyncIterator["AsyncWatch"]:
        """Changes to the rows that start with `prefix`, from entering the block or a bookmark.

        With `rows=False`, each change is a `KeyChange`, for which the replica reads no row.
        With `shard=(i, n)`, only the keys in share `i` of `n` disjoint ones come, for `i` from 0.
        """
        cursor = WatchCursor(self._fleet, self._session, table, prefix, bookmark, rows, shard)
        async with AsyncWatch(self._http, cursor)._started() as watch:
            yield watch

    @asynccontextmanager
    async def live_query(
        self,
        table: str,
        index: str,
        equals: Sequence[object] = (),
        *,
        from_: object = None,
        to: object = None,
        prefix: str = "",
        pull: Pull = "recent",
    ) -> AsyncIterator["AsyncLiveQuery"]:
        """As `Client.live_query`."""
        query = Query(table, index, equals, from_, to, prefix)
        cursor = LiveCursor(self._fleet, self._session, query, pull)
        async with AsyncLiveQuery(self._http, cursor)._started() as live:
            yield live

    async def aclose(self) -> None:
        """Closes the connections, unless this is a `session()` that only borrows them."""
        if self._owns_connections:
            self._http.get().close()
            # The event loop closes the sockets in its next turn.
            await asyncio.sleep(0)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.aclose()

    def _call(self, call: Call[T]) -> Awaitable[T]:
        return self._call_in(call, self._session)

    def _call_in(self, call: Call[T], session: Session) -> Awaitable[T]:
        return _execute(self._http.get(), self._fleet.plan(call, session))


class _Link:
    """One process's connection for a watch. A forked child opens its own, from the bookmark."""

    stream: Connection | None = None
    receiving: asyncio.Task[None] | None = None
    is_intact = False

    def close(self) -> None:
        if self.stream:
            self.stream.close()


class _Events:
    """The connection of a watch or a live query, and the iteration over its events."""

    def __init__(self, http: PerProcess[Transport], cursor: WatchCursor) -> None:
        self._http = http
        self._cursor = cursor
        self._link = PerProcess(_Link)

    @asynccontextmanager
    async def _started(self) -> AsyncIterator[Self]:
        await self._connect()
        try:
            while not self._cursor.has_started():
                await self._receive()
            yield self
        finally:
            await self._close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Event:
        link, token = self._link.get(), self._cursor.session.token
        while link.receiving or (event := self._cursor.next_event(token)) is None:
            # In a task of its own, so that a cancelled wait interrupts no reconnection or read.
            link.receiving = link.receiving or asyncio.create_task(self._receive())
            await asyncio.wait([link.receiving])
            received, link.receiving = link.receiving, None
            received.result()
        return event

    async def _receive(self) -> None:
        if self._cursor.must_read_again():
            await _execute(self._http.get(), self._cursor.read_again())
            return
        link = self._link.get()
        link.is_intact &= not self._cursor.must_restart
        with suppress(TransportError):
            if link.stream and link.is_intact:
                # An exception, as from a signal's handler, may drop bytes that have been read.
                link.is_intact = False
                self._cursor.feed(await link.stream.read())
                link.is_intact = True
        if not link.is_intact:
            link.close()
            await self._connect()

    async def _close(self) -> None:
        link = self._link.get()
        if link.receiving is not None:
            link.receiving.cancel()
            await asyncio.gather(link.receiving, return_exceptions=True)
        link.close()

    async def _connect(self) -> None:
        link = self._link.get()
        stream = await _execute(self._http.get(), self._cursor.connect())
        link.stream, link.is_intact = cast(Connection, stream), True


class AsyncWatch(_Events):
    """As `Watch`, for `async for`. A wait may be cancelled, and no event is lost."""

    @property
    def bookmark(self) -> str:
        """Where another watch can go on after the last event, or from the start of this one."""
        assert self._cursor.bookmark is not None
        return self._cursor.bookmark


class AsyncLiveQuery(_Events, LiveRows):
    """As `LiveQuery`, for `async for`. A wait may be cancelled, and no event is lost."""

    def __init__(self, http: PerProcess[Transport], cursor: LiveCursor) -> None:
        self._live = cursor
        super().__init__(http, cursor)


async def _execute(http: Transport, plan: Plan[T]) -> T:
    reply: Reply | None = None
    with Permit(http.lanes()) as permit:
        while True:
            try:
                step = plan.send(reply)
            except StopIteration as end:
                result: T = end.value
                return result
            if isinstance(step, Request):
                try:
                    reply = await http.send(step)
                except TransportError as error:
                    reply = error
            elif isinstance(step, Background):
                http.spawn(_execute_until_closed(http, step.plan))
            elif isinstance(step, Admission):
                await permit.move(step)
            else:
                await asyncio.sleep(step)


async def _execute_until_closed(http: Transport, plan: Plan[None]) -> None:
    with suppress(RuntimeError):
        await _execute(http, plan)
