"""Makes the TypeScript and Rust clients look like Python's, so that one set of tests fits all.

Each runs in a driver, a program that reads one call on each line and prints its result. The driver
builds operations and conditions with its own library, and names its library's errors.
"""

import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Self

from cluster import PROGRAM, ROOT, Cluster

import tidemark
from tidemark import (
    Answer,
    Client,
    Condition,
    Digest,
    Fields,
    Group,
    Groups,
    Op,
    Page,
    Row,
    RowId,
    Saved,
    Totals,
    Version,
    parse_json,
    stringify_json,
)

CLIENTS = ["python", "python-async", "typescript", "rust"]
# The TypeScript client as a browser runs it. It cannot tell that a request was never sent.
WITH_FETCH = [*CLIENTS, "typescript-fetch"]
NODE_DRIVER = ["node", str(ROOT / "clients/typescript/test/driver.js")]
COMMANDS = {
    "typescript": [*NODE_DRIVER, "tidemark-client"],
    "typescript-fetch": [*NODE_DRIVER, "tidemark-client/fetch"],
    "rust": [str(Path(PROGRAM).parent / "examples/driver")],
}


def write_at_once(db: Any, writes: list[dict[str, Any]]) -> list[Saved | BaseException]:
    """Makes the `writes` side by side, each in a session of its own, and gives their outcomes."""
    if not isinstance(db, Client):
        return list(db.write_at_once(writes))
    with ThreadPoolExecutor(len(writes)) as pool:
        calls = [pool.submit(db.session().write, **write) for write in writes]
    return [call.exception() or call.result() for call in calls]


def get_at_once(sessions: list[Any], rows: list[RowId]) -> list[Answer[Any] | BaseException]:
    """Each of `sessions` reads its row, all at once. Only the blocking Python client cannot."""
    return list(sessions[0].get_at_once(sessions, rows))


class Driver:
    def __init__(self, name: str, cluster: Cluster) -> None:
        pipe = subprocess.PIPE
        self._process = subprocess.Popen(COMMANDS[name], stdin=pipe, stdout=pipe)
        self._cluster = cluster

    def connect(self, replicas: str | list[str], **options: Any) -> "RemoteClient":
        urls = [replicas] if isinstance(replicas, str) else replicas
        if "tls_ca" in options:
            options["tls_ca"] = options["tls_ca"].read_text()
        # The tests' own servers speak only HTTP/1.1.
        http1 = not set(urls) <= set(self._cluster.urls)
        return RemoteClient(self, self.call("connect", replicas=urls, http1=http1, **options))

    def call(self, call: str, **arguments: Any) -> Any:
        assert self._process.stdin is not None
        assert self._process.stdout is not None
        line = stringify_json(_encode({"call": call, **arguments}))
        self._process.stdin.write(line.encode() + b"\n")
        self._process.stdin.flush()
        outcome = parse_json(self._process.stdout.readline())
        if "error" in outcome:
            raise _error(**outcome["error"])
        return outcome["ok"]

    def close(self) -> None:
        self._process.kill()
        self._process.communicate()


class RemoteClient:
    def __init__(self, driver: Driver, handle: int) -> None:
        self._driver = driver
        self._handle = handle

    def _call(self, call: str, **arguments: Any) -> Any:
        return self._driver.call(call, on=self._handle, **arguments)

    def _read(self, call: str, value: Callable[[Any], Any], **arguments: Any) -> Answer[Any]:
        return _answer(self._call(call, **arguments), value)

    def _rows(self, call: str, table: str, on_too_large: Any = None, **more: Any) -> "RemoteRows":
        read = self._read(call, list, table=table, skips_large=on_too_large is not None, **more)
        for key in filter(lambda row: isinstance(row, str), read.value):
            on_too_large(RowId(table, key))
        return RemoteRows(read)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        pass

    @property
    def session_token(self) -> Any:
        return self._call("session_token")

    def session(self, token: str | None = None) -> "RemoteClient":
        return RemoteClient(self._driver, self._call("session", token=token))

    def write(self, ops: Any, **options: Any) -> Saved:
        return Saved(**self._call("write", ops=list(ops), **options))

    def write_at_once(self, writes: list[dict[str, Any]]) -> list[Saved | BaseException]:
        outcomes = self._call("write_at_once", writes=writes)
        return [Saved(**it["ok"]) if "ok" in it else _error(**it["error"]) for it in outcomes]

    def get_at_once(self, sessions: list["RemoteClient"], rows: list[RowId]) -> list[Any]:
        handles = [session._handle for session in sessions]
        outcomes = self._driver.call("get_at_once", sessions=handles, ids=rows)
        return [_answer(it["ok"], _row) if "ok" in it else _error(**it["error"]) for it in outcomes]

    def get(self, row: RowId, **options: Any) -> Answer[Any]:
        return self._read("get", _row, **_encode(row), **options)

    def read(self, rows: list[RowId], **options: Any) -> Answer[Any]:
        return self._read("read", lambda found: list(map(_row, found)), ids=rows, **options)

    def fields(self, row: RowId, **options: Any) -> Answer[Any]:
        def value(found: Any) -> Fields:
            return Fields(_row(found["row"]), found["next"])

        return self._read("fields", value, **_encode(row), **options)

    def page(self, table: str, prefix: str = "", **options: Any) -> Answer[Any]:
        return self._read("page", _page(table), table=table, prefix=prefix, **options)

    def scan(self, table: str, prefix: str = "", **options: Any) -> "RemoteRows":
        return self._rows("scan", table, prefix=prefix, **options)

    def query_page(self, table: str, index: str, equals: Any = (), **options: Any) -> Answer[Any]:
        query = {"table": table, "index": index, "equals": equals}
        return self._read("query_page", _page(table), **query, **options)

    def query(self, table: str, index: str, equals: Any = (), **options: Any) -> "RemoteRows":
        return self._rows("query", table, index=index, equals=equals, **options)

    def count(self, table: str, index: str, equals: Any = (), **options: Any) -> Answer[Any]:
        return self._read("count", int, table=table, index=index, equals=equals, **options)

    def sum(self, table: str, index: str, equals: Any = (), **options: Any) -> Answer[Any]:
        query = {"table": table, "index": index, "equals": equals}
        return self._read("sum", lambda found: Totals(**found), **query, **options)

    def groups(self, table: str, index: str, equals: Any = (), **options: Any) -> Answer[Any]:
        def value(found: Any) -> Groups:
            return Groups([Group(**group) for group in found["groups"]], found["next"])

        return self._read("groups", value, table=table, index=index, equals=equals, **options)

    def tables(self, **options: Any) -> Answer[Any]:
        return self._read("tables", list, **options)

    def digest(self, **options: Any) -> Answer[Any]:
        return self._read("digest", lambda found: Digest(**found), **options)

    def status(self) -> Any:
        return self._call("status")

    @contextmanager
    def watch(self, table: str, prefix: str = "", **options: Any) -> Iterator["RemoteWatch"]:
        handle = self._call("watch", table=table, prefix=prefix, **options)
        yield RemoteWatch(self._driver, handle)
        self._driver.call("close_watch", on=handle)

    @contextmanager
    def live_query(self, table: str, index: str, equals: Any = (), **options: Any) -> Iterator[Any]:
        handle = self._call("live_query", table=table, index=index, equals=equals, **options)
        yield RemoteLiveQuery(self._driver, handle)
        self._driver.call("close_live", on=handle)


class RemoteRows:
    def __init__(self, read: Answer[Any]) -> None:
        self._rows = [Row(**row) for row in read.value if not isinstance(row, str)]
        self.version, self.stale, self.age_ms = read.version, read.stale, read.age_ms

    def __iter__(self) -> Iterator[Row]:
        return iter(self._rows)


class RemoteWatch:
    NEXT = "next"

    def __init__(self, driver: Driver, handle: int) -> None:
        self._driver = driver
        self._handle = handle

    @property
    def bookmark(self) -> Any:
        return self._driver.call("bookmark", on=self._handle)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Any:
        [(kind, event)] = self._driver.call(self.NEXT, on=self._handle).items()
        decoders = {"row": _row, "version": _version}
        fields = {name: decoders.get(name, str)(value) for name, value in event.items()}
        return getattr(tidemark, kind)(**fields)


class RemoteLiveQuery(RemoteWatch):
    NEXT = "live_next"

    @property
    def rows(self) -> dict[str, Row]:
        return {it["key"]: Row(**it) for it in self._driver.call("live_rows", on=self._handle)[0]}

    @property
    def too_large(self) -> set[str]:
        return set(self._driver.call("live_rows", on=self._handle)[1])


def _encode(value: Any) -> Any:
    if isinstance(value, dict):
        return {name: _encode(item) for name, item in value.items()}
    if isinstance(value, list | tuple):
        return list(map(_encode, value))
    if isinstance(value, RowId):
        return {"table": value.table, "key": value.key}
    return value.json if isinstance(value, Op | Condition) else value


def _error(kind: str, detail: str, code: str = "", is_transient: bool = False, **more: Any) -> Any:
    if kind == "Usage":
        return ValueError(detail)
    if kind == "RowTooLarge":
        return tidemark.RowTooLarge(RowId(**more))
    error = getattr(tidemark, kind)(code, detail, "a replica", **more)
    assert error.is_transient == is_transient, error
    return error


def _answer(found: Any, value: Callable[[Any], Any]) -> Answer[Any]:
    version = _version(found["version"])
    return Answer(value(found["value"]), version, found["stale"], found["age_ms"])


def _row(row: Any) -> Row | None:
    return None if row is None else Row(**row)


def _page(table: str) -> Callable[[Any], Page]:
    def page(found: Any) -> Page:
        too_large = [RowId(table, key) for key in found.get("too_large", [])]
        return Page([Row(**row) for row in found["rows"]], found["next"], too_large)

    return page


def _version(found: Any) -> Version:
    logs = {int(log): seq for log, seq in found["logs"].items()}
    return Version(found["tide"], found["next_log"], logs)
