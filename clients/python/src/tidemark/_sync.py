"""The blocking client."""

import copy
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, Self, TypeVar

import httpx

from . import _calls
from ._calls import Call
from ._fleet import Fleet, Plan, Reply, Session, Trust, connection_settings
from ._model import Answer, Digest, Event, Fields, Op, Page, Pull, Row, RowId, Saved
from ._process import PerProcess, current_process
from ._watch import Follower

T = TypeVar("T")


class Client:
    """One session with a database, on whichever of its replicas answers.

    A session is a sequence, so its calls run one at a time. Threads may share one and will take
    turns; to run side by side, give each a `session()` of its own.

    A forked process may go on using a client. It opens connections of its own.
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
        """Sends nothing yet.

        Args:
            replicas: Their URLs, nearest first.
            token: The bearer token, for replicas that run with `--token-file`.
            tls_ca: A file of certificates to trust in place of the system's, or an `SSLContext`.
            timeout: The most seconds that one replica gets for one request.
            retry_for: Seconds to keep going round the replicas. Each is tried at least once.
        """
        self._fleet = Fleet(replicas, token, timeout, retry_for)
        settings = connection_settings(tls_ca)
        self._http = PerProcess(lambda: httpx.Client(**settings))
        self._session = Session(None)
        self._turn = PerProcess(threading.Lock)
        self._owns_connections = True

    @property
    def session_token(self) -> str | None:
        """Stands for all that this session has seen. Any client's `session()` can take it up."""
        return self._session.token

    def session(self, token: str | None = None) -> Self:
        """Another session on the same connections, going on from `token` or else from this one."""
        other = copy.copy(self)
        other._session = Session(token or self._session.token)
        other._turn = PerProcess(threading.Lock)
        other._owns_connections = False
        return other

    def write(
        self,
        ops: Iterable[Op],
        *,
        if_exists: bool = False,
        idempotency_key: str | None = None,
        pull: Pull = "recent",
    ) -> Saved:
        """Saves operations in the bucket, exactly once. They apply in order and show together.

        With `if_exists` it raises `NoSuchRow` unless every row that it names exists, so it can
        never bring a deleted row back.

        With `pull="strong"` it first sees every write that was saved anywhere before. By default
        only an `if_exists` that finds no row does that, and with `pull="none"` no write does.

        The client makes an `idempotency_key` unless it is given one: that of a `WriteUnknown`, a
        UUIDv7, or `BORN.NAME`, where `BORN` is the Unix second of the write's first sending.

        Raises:
            WriteRefused: It will never appear.
            WriteUnknown: It may appear, once. With a given key, another call may have sent it, so
                this is raised even if every copy of this call was refused.
        """
        return self._call(_calls.write(ops, if_exists, idempotency_key, pull))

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
        limit: int = 100,
        pull: Pull = "recent",
    ) -> Answer[Page]:
        """Up to `limit` rows whose keys start with `prefix`, in key order and at one version."""
        return self._call(_calls.page(table, prefix, after, limit, pull))

    def scan(
        self,
        table: str,
        prefix: str = "",
        *,
        after: str | None = None,
        page_size: int = 500,
        pull: Pull = "recent",
        on_too_large: Callable[[RowId], object] | None = None,
    ) -> Iterator[Row]:
        """Every row whose key starts with `prefix`. A later page may be newer, but never older.

        A row of more than 64 MiB is passed to `on_too_large`, or else raises `RowTooLarge`.
        """
        call: Call[Answer[Page]] | None = _calls.page(table, prefix, after, page_size, pull)
        while call is not None:
            page = self._call(call).value
            yield from _calls.rows_of(page, on_too_large)
            call = _calls.next_page(call, page)

    def digest(self, *, pull: Pull = "recent") -> Answer[Digest]:
        """A hash of every row. It reads the whole database, and needs an `admin` token."""
        return self._call(_calls.digest(pull))

    def status(self) -> dict[str, Any]:
        """The state of the replica that answers."""
        return self._call(_calls.status())

    @contextmanager
    def watch(
        self, table: str, prefix: str = "", *, bookmark: str | None = None, rows: bool = True
    ) -> Iterator["Watch"]:
        """Changes to the rows that start with `prefix`, from entering the block or a bookmark.

        With `rows=False`, each change is a `KeyChange`, for which the replica reads no row.
        """
        follower = Follower(self._fleet, self._session, table, prefix, bookmark, rows)
        watch = Watch(self._http, follower)
        try:
            while not watch._follower.has_started():
                watch._receive()
            yield watch
        finally:
            watch._close()

    def close(self) -> None:
        """Closes the connections, unless this is a `session()` that only borrows them."""
        if self._owns_connections:
            self._http.get().close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _call(self, call: Call[T]) -> T:
        with self._turn.get():
            return _carry_out(self._http.get(), self._fleet.plan(call, self._session))


class Watch:
    """An endless iterator of events. It moves on when its replica fails, and misses nothing.

    It raises `ReadFailed` when no replica has taken it for `retry_for`. Iterating again goes on
    from the same place.
    """

    def __init__(self, http: PerProcess[httpx.Client], follower: Follower) -> None:
        self._http = http
        self._follower = follower
        self._connect()

    @property
    def bookmark(self) -> str:
        """Where another watch can go on after the last event, or from the start of this one."""
        assert self._follower.bookmark is not None
        return self._follower.bookmark

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        while (event := self._follower.next_event()) is None:
            self._receive()
        return event

    def _receive(self) -> None:
        if self._process != current_process():
            self._connect()
        try:
            self._follower.feed(next(self._chunks))
        except (StopIteration, httpx.RequestError):
            self._stream.close()
            self._connect()

    def _close(self) -> None:
        if self._process == current_process():
            self._stream.close()

    def _connect(self) -> None:
        self._stream = _carry_out(self._http.get(), self._follower.connect())
        self._chunks = self._stream.iter_bytes()
        self._process = current_process()


def _carry_out(http: httpx.Client, plan: Plan[T]) -> T:
    reply: Reply | None = None
    while True:
        try:
            step = plan.send(reply)
        except StopIteration as end:
            result: T = end.value
            return result
        if isinstance(step, httpx.Request):
            reply = _send(http, step)
        else:
            time.sleep(step)


def _send(http: httpx.Client, request: httpx.Request) -> Reply:
    try:
        is_stream = request.headers.get("Accept") == _calls.EVENT_STREAM
        response = http.send(request, stream=is_stream)
        if not response.is_success:
            response.read()
    except httpx.RequestError as error:
        return error
    return response
