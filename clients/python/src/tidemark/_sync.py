"""The blocking client."""

import copy
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any, Self, TypeVar, cast

from . import _calls
from ._admission import Admission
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
from ._process import PerProcess, current_process
from ._rows import Rows
from ._session import Session
from ._sync_transport import Connection, Transport
from ._watch import WatchCursor

T = TypeVar("T")


class Client:
    """One session with a database, on whichever of its replicas answers.

    Threads may share one, and their calls run side by side. Each call sees all that was written or
    read by the calls that had returned before it began.

    A forked process may go on using a client. It opens connections of its own.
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
        """Sends nothing yet.

        Args:
            replicas: Their URLs, nearest first.
            token: The bearer token, for replicas that run with `--token-file`.
            tls_ca: A file of certificates to trust in place of the system's, or an `SSLContext`.
            timeout: The most seconds that one replica gets for one request.
            retry_for: The most seconds that a call takes, with all its attempts. By default 15, or
                three times `timeout` if that is more. With 0, each replica gets one attempt.
            fail_fast: End a call once every replica has failed it, unless it is a write that may
                have been stored. An outage then costs a call milliseconds, and not `retry_for`.
                It is off because a restart then fails calls too. Set it where a person waits.
            writers: A few replicas of this region that all its clients send their writes to, which
                costs less. It is off because a read just after a write then waits for a tide. Set
                it in a large fleet. See journal/few-writers.md.
        """
        self._fleet = Fleet(replicas, token, timeout, retry_for, fail_fast, writers)
        origins = self._fleet.all_origins
        tls = tls_context(origins, tls_ca)
        self._http = PerProcess(lambda: Transport(origins, tls))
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

    def write(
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
        """Saves operations in the bucket, exactly once. They apply in order and show together.

        With `only_if` it raises `ConditionFailed` unless those 1 to 16 conditions hold. Such writes
        are linearizable across regions, while no unconditional write changes what they test or
        change. One may test and change 16 rows in all.

        With `if_exists=True` it raises `NoSuchRow` unless every row that it names exists, so it can
        never bring a deleted row back. With a list, only those rows must exist.

        With `pull="strong"` it first sees every write that was saved anywhere before. By default
        only an `if_exists` that finds no row does that, and with `pull="none"` no write does.

        The client makes an `idempotency_key` unless it is given one: a message's id or any other
        text of 1 to 255 bytes without control characters, or the key of a `WriteUnknown`.

        Raises:
            WriteRefused: The write will never appear.
            WriteUnknown: The write may appear, once. Another call may have sent a given key, so
                this is raised even if every attempt of this call was refused.
            KeyExpired: The write must not be sent again, and may have been saved.
        """
        return self._call(_calls.write(ops, only_if, if_exists, idempotency_key, pull))

    def get(self, row: RowId, *, pull: Pull = "recent") -> Answer[Row | None]:
        """One row, or `None` if it does not exist."""
        return self._call(_calls.get(row, pull))

    def read(self, rows: Iterable[RowId], *, pull: Pull = "recent") -> Answer[list[Row | None]]:
        """Up to 1,000 rows at one version, in the order asked for."""
        return self._call(_calls.read(rows, pull))

    def fields(
        self, row: RowId, *, after: str | None = None, limit: int = 1000, pull: Pull = "recent"
    ) -> Answer[Fields]:
        """One page of a row of any size: up to `limit` registers, counters and set members."""
        return self._call(_calls.fields(row, after, limit, pull))

    def page(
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
        return self._call(_calls.page(table, keys, limit, pull))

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
    ) -> Rows:
        """Every row whose key starts with `prefix`. A later page may be newer, but never older.

        A row of more than 64 MiB is passed to `on_too_large`, or else raises `RowTooLarge`.

        The iterator has the `version` of its latest page, and is `stale` if any page was.
        """
        keys = KeyRange(prefix, after, before, reverse)
        return Rows(self._call, _calls.scan(table, keys, page_size, pull), on_too_large)

    def query_page(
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
        """Up to `limit` rows of an index, in its order and at one version.

        `equals` fixes the index's leading fields. `from_` (inclusive) and `to` (exclusive) bound
        the next field, and `prefix` the keys. The client finds a replica that has the index.
        """
        query = Query(table, index, equals, from_, to, prefix, reverse)
        return self._call(_calls.query_page(query, after, limit, pull))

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
    ) -> Rows:
        """Every row that `query_page` would find, fetched a page at a time as `scan` does.

        A row whose indexed values change between two pages may come twice, or not at all.
        """
        query = Query(table, index, equals, from_, to, prefix, reverse)
        return Rows(self._call, _calls.query(query, after, page_size, pull), on_too_large)

    def count(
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
        return self._call(_calls.count(query, pull))

    def sum(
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
        """How many rows `query` would find, and the exact sums of these `fields` of the index."""
        query = Query(table, index, equals, from_, to, prefix)
        return self._call(_calls.totals(query, fields, pull))

    def groups(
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
        """Up to `limit` groups, one for each value of the first field that `equals` leaves open.

        Each has its number of rows, and the exact sums of the index's fields `sum`.
        """
        query = Query(table, index, equals, from_, to, prefix, reverse)
        return self._call(_calls.groups(query, sum, after, limit, pull))

    def tables(self, *, pull: Pull = "recent") -> Answer[list[str]]:
        """The names of the tables that have any row, in order."""
        return self._call(_calls.tables(pull))

    def digest(self, *, pull: Pull = "recent") -> Answer[Digest]:
        """A hash of every row. It reads the whole database, and needs an `admin` token."""
        return self._call(_calls.digest(pull))

    def status(self) -> dict[str, Any]:
        """The state of the replica that answers."""
        return self._call(_calls.status())

    @contextmanager
    def watch(
        self,
        table: str,
        prefix: str = "",
        *,
        bookmark: str | None = None,
        rows: bool = True,
        shard: tuple[int, int] | None = None,
    ) -> Iterator["Watch"]:
        """Changes to the rows that start with `prefix`, from entering the block or a bookmark.

        With `rows=False`, each change is a `KeyChange`, for which the replica reads no row.
        With `shard=(i, n)`, only the keys in share `i` of `n` disjoint ones come, for `i` from 0.
        """
        cursor = WatchCursor(self._fleet, self._session, table, prefix, bookmark, rows, shard)
        with Watch(self._http, cursor)._started() as watch:
            yield watch

    @contextmanager
    def live_query(
        self,
        table: str,
        index: str,
        equals: Sequence[object] = (),
        *,
        from_: object = None,
        to: object = None,
        prefix: str = "",
        pull: Pull = "recent",
    ) -> Iterator["LiveQuery"]:
        """Reads every row that `query` would find, and then follows them until the block ends."""
        query = Query(table, index, equals, from_, to, prefix)
        cursor = LiveCursor(self._fleet, self._session, query, pull)
        with LiveQuery(self._http, cursor)._started() as live:
            yield live

    def close(self) -> None:
        """Closes the connections, unless this is a `session()` that only borrows them."""
        if self._owns_connections:
            self._http.get().close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _call(self, call: Call[T]) -> T:
        return _execute(self._http.get(), self._fleet.plan(call, self._session))


class _Events:
    """The connection of a watch or a live query, and the iteration over its events."""

    def __init__(self, http: PerProcess[Transport], cursor: WatchCursor) -> None:
        self._http = http
        self._cursor = cursor
        self._is_intact = False
        self._connect()

    @contextmanager
    def _started(self) -> Iterator[Self]:
        try:
            while not self._cursor.has_started():
                self._receive()
            yield self
        finally:
            self._close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        token = self._cursor.session.token
        while (event := self._cursor.next_event(token)) is None:
            self._receive()
        return event

    def _receive(self) -> None:
        if self._cursor.must_read_again():
            _execute(self._http.get(), self._cursor.read_again())
            return
        if self._process != current_process() or not self._is_intact or self._cursor.must_restart:
            self._close()
            self._connect()
        try:
            self._stream.wait()
            # An exception, as from a signal's handler, may drop bytes that have left the socket.
            self._is_intact = False
            self._cursor.feed(self._stream.read())
            self._is_intact = True
        except TransportError:
            self._close()
            self._connect()

    def _close(self) -> None:
        self._is_intact = False
        if self._process == current_process():
            self._stream.close()

    def _connect(self) -> None:
        self._stream = cast(Connection, _execute(self._http.get(), self._cursor.connect()))
        self._process, self._is_intact = current_process(), True


class Watch(_Events):
    """An endless iterator of events. It fails over when its replica fails, and misses nothing.

    It raises `ReadFailed` when no replica has taken it for `retry_for`. Iterating again goes on
    from the same place.
    """

    @property
    def bookmark(self) -> str:
        """Where another watch can go on after the last event, or from the start of this one."""
        assert self._cursor.bookmark is not None
        return self._cursor.bookmark


class LiveQuery(_Events, LiveRows):
    """The `rows` that match a query, and an endless iterator of the changes to them.

    A `Change` without a row means that the row no longer matches. After a `Reset` all rows have
    been read again. It fails over as a `Watch` does.

    The client's later calls see all that it has shown. But it may be behind those calls, and show
    the client's own write only a tide later.
    """

    def __init__(self, http: PerProcess[Transport], cursor: LiveCursor) -> None:
        self._live = cursor
        super().__init__(http, cursor)


def _execute(http: Transport, plan: Plan[T]) -> T:
    """Admits every call at once, since the number of threads already limits them."""
    reply: Reply | None = None
    while True:
        try:
            step = plan.send(reply)
        except StopIteration as end:
            result: T = end.value
            return result
        if isinstance(step, Request):
            try:
                reply = http.send(step)
            except TransportError as error:
                reply = error
        elif isinstance(step, Background):
            threading.Thread(
                target=_execute_until_closed, args=(http, step.plan), daemon=True
            ).start()
        elif not isinstance(step, Admission):
            time.sleep(step)


def _execute_until_closed(http: Transport, plan: Plan[None]) -> None:
    with suppress(RuntimeError):
        _execute(http, plan)
