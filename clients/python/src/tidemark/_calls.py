"""The HTTP API: each call's request, and how to read its answer."""

import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, Generic, TypeVar
from urllib.parse import quote

from ._http import Response
from ._json import parse_json, stringify_json
from ._model import (
    Answer,
    Change,
    Condition,
    Digest,
    Fields,
    Group,
    Groups,
    KeyChange,
    Op,
    Page,
    Pull,
    Row,
    RowId,
    Saved,
    TooLarge,
    Totals,
    Version,
)
from ._vectors import NO_VECTOR, complete

T = TypeVar("T")

# What reading an answer raises if it is not Tidemark's.
MALFORMED = (ValueError, LookupError, TypeError, AttributeError)
EVENT_STREAM = "text/event-stream"
MAX_KEY_BYTES = 255
CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f]")


@dataclass(slots=True)
class Call(Generic[T]):
    """A request that any replica can take."""

    path: str
    decode: Callable[[Response], tuple[T, str | None]]
    """Gives the result, and the session token that came with it."""
    params: dict[str, str | int] = field(default_factory=dict)
    headers: dict[str, str] = field(default_factory=dict)
    body: bytes | None = None
    is_write: bool = False
    key: str | None = None
    """A write's idempotency key, if the caller has chosen it."""
    is_conditional: bool = False
    is_stream: bool = False
    index: str | None = None
    """The secondary index that the replica must have."""
    reads_many: bool = False
    """Whether its time grows with the database."""

    is_batch: bool = False
    """Whether it takes only what a replica has at once. That one is behind is then no fault."""
    began: float | None = None
    """When its time started to run, if it has been in a batch."""

    @property
    def is_read(self) -> bool:
        """Whether its answer has a version."""
        return "pull" in self.params and not self.is_write

    @property
    def is_quick(self) -> bool:
        """Whether a healthy replica answers it within about a second."""
        is_strong = self.params.get("pull") == "strong"
        return not (self.is_stream or self.is_conditional or is_strong or self.reads_many)

    def target(self, timeout: float) -> str:
        """The path and the query, for an attempt that gives the replica `timeout` seconds."""
        target = f"{self.path}?timeout_ms={max(round(timeout * 1000), 1)}"
        for name, value in self.params.items():
            target += f"&{name}={quote(str(value), safe='')}"
        return target


@dataclass(frozen=True, slots=True)
class KeyRange:
    """Which rows of a table a scan reads, and in which direction."""

    prefix: str
    after: str | None
    before: str | None
    reverse: bool


@dataclass(frozen=True)
class Query:
    """Which rows of an index a query reads or counts."""

    table: str
    index: str
    equals: Sequence[object]
    from_: object
    to: object
    prefix: str
    reverse: bool = False

    def copy(self) -> "Query":
        """For a query of several requests, between which the caller may change its values."""
        if isinstance(self.equals, str):
            return self
        equals, from_, to = parse_json(stringify_json([self.equals, self.from_, self.to]))
        return replace(self, equals=equals, from_=from_, to=to)


@dataclass(slots=True)
class Pages:
    """The pages of a scan or a query. `call` reads the next one, until there is none."""

    call: Call[Answer[Page]] | None
    next_page: Callable[[str], Call[Answer[Page]]]
    arrange: Callable[[list[Row | RowId]], list[Row | RowId]]
    """Puts the rows that are too large at their places among the others."""


def write(
    ops: Iterable[Op],
    only_if: Iterable[Condition] | None,
    if_exists: bool | Iterable[RowId],
    key: str | None,
    pull: Pull,
) -> Call[Saved]:
    if key is not None:
        _check_key(key)
    required = if_exists if isinstance(if_exists, bool) else _names(if_exists)
    body: dict[str, object] = {"ops": [op.json for op in ops], "if_exists": required}
    if only_if is not None:
        body["if"] = [condition.json for condition in only_if]
    call = Call("/v1/write", _saved, {"pull": pull}, body=_encode(body), is_write=True, key=key)
    call.is_conditional = only_if is not None
    return call


def get(row: RowId, pull: Pull) -> Call[Answer[Row | None]]:
    # In a body and not in the path, where URL parsers would read the key `..` as the parent.
    return _fetch([row], pull, lambda body: _row_or_none(body["rows"][0]))


def read(rows: Iterable[RowId], pull: Pull) -> Call[Answer[list[Row | None]]]:
    return _fetch(rows, pull, lambda body: [_row_or_none(row) for row in body["rows"]])


def batch(rows: Iterable[RowId]) -> Call[Answer[dict[int, Row | None]]]:
    """Finds those of `rows` that are cached, by their indexes."""

    def cached(body: Any) -> dict[int, Row | None]:
        missed = set(body.get("missed", []))
        return {at: _row_or_none(row) for at, row in enumerate(body["rows"]) if at not in missed}

    body = _encode({"rows": _names(rows), "cached_only": True})
    return Call("/v1/read", _answer(cached), {"pull": "none"}, body=body, is_batch=True)


def fields(row: RowId, after: str | None, limit: int, pull: Pull) -> Call[Answer[Fields]]:
    decode = _answer(lambda body: Fields(_row_or_none(body["row"]), body["next"]))
    params: dict[str, str | int] = {"key": row.key, "limit": limit, "pull": pull}
    if after is not None:
        params["after"] = after
    return Call(_table_path(row.table, "fields"), decode, params)


def page(table: str, keys: KeyRange, limit: int, pull: Pull) -> Call[Answer[Page]]:
    params: dict[str, str | int] = {"prefix": keys.prefix, "limit": limit, "pull": pull}
    given = {
        "after": keys.after,
        "before": keys.before,
        "reverse": "true" if keys.reverse else None,
    }
    params |= {name: value for name, value in given.items() if value is not None}
    return Call(_table_path(table, "rows"), _answer(partial(_page, table)), params)


def scan(table: str, keys: KeyRange, limit: int, pull: Pull) -> Pages:
    def next_page(key: str) -> Call[Answer[Page]]:
        rest = replace(keys, before=key) if keys.reverse else replace(keys, after=key)
        return page(table, rest, limit, _for_later_pages(pull))

    def arrange(rows: list[Row | RowId]) -> list[Row | RowId]:
        return sorted(rows, key=lambda row: row.key, reverse=keys.reverse)

    return Pages(page(table, keys, limit, pull), next_page, arrange)


def query_page(query: Query, after: str | None, limit: int, pull: Pull) -> Call[Answer[Page]]:
    return _query(query, {"after": after, "limit": limit}, pull, partial(_page, query.table))


def query(query: Query, after: str | None, limit: int, pull: Pull) -> Pages:
    next_page = partial(query_page, query.copy(), limit=limit, pull=_for_later_pages(pull))
    return Pages(query_page(query, after, limit, pull), next_page, list)


def first_page(query: Query, limit: int, pull: Pull) -> Call[Answer[tuple[Page, str | None]]]:
    """A query's first page, and the bookmark at which a live query of its rows begins."""
    more = {"after": None, "limit": limit}
    return _query(query, more, pull, lambda it: (_page(query.table, it), it.get("bookmark")))


def count(query: Query, pull: Pull) -> Call[Answer[int]]:
    return _query(query, {"count": True}, pull, lambda body: int(body["count"]))


def totals(query: Query, fields: Sequence[str], pull: Pull) -> Call[Answer[Totals]]:
    def decode(body: Any) -> Totals:
        return Totals(body["count"], body["sums"], body["skipped"])

    return replace(_query(query, {"sum": _field_names(fields)}, pull, decode), reads_many=True)


def groups(
    query: Query, fields: Sequence[str], after: str | None, limit: int, pull: Pull
) -> Call[Answer[Groups]]:
    def group(it: Any) -> Group:
        return Group(it["value"], it["count"], it.get("sums", {}), it.get("skipped", {}))

    summed = _field_names(fields) or None
    more = {"group": True, "count": True, "sum": summed, "after": after, "limit": limit}
    call = _query(query, more, pull, lambda it: Groups([*map(group, it["groups"])], it["next"]))
    return replace(call, reads_many=True)


def tables(pull: Pull) -> Call[Answer[list[str]]]:
    return Call("/v1/tables", _answer(lambda body: list(body["tables"])), {"pull": pull})


def digest(pull: Pull) -> Call[Answer[Digest]]:
    decode = _answer(lambda body: Digest(body["digest"], body["rows"]))
    return Call("/v1/digest", decode, {"pull": pull}, reads_many=True)


def status() -> Call[dict[str, Any]]:
    return Call("/v1/status", lambda response: (response.json, None))


def watch(
    table: str, prefix: str, bookmark: str | None, rows: bool, shard: tuple[int, int] | None
) -> Call[Response]:
    query: dict[str, str | int] = {"prefix": prefix}
    if not rows:
        query["rows"] = "false"
    if shard is not None:
        query["shard"] = "{}/{}".format(*shard)
    return Call(
        _table_path(table, "watch"),
        lambda response: (response, None),
        query,
        {"Accept": EVENT_STREAM} | ({} if bookmark is None else {"Last-Event-ID": bookmark}),
        is_stream=True,
    )


def watch_query(query: Query, since: int, bookmark: str | None) -> Call[Response]:
    """`since` counts only if the query's first page had no bookmark."""
    call = watch(query.table, query.prefix, bookmark, rows=True, shard=None)
    values = {"equals": query.equals, "from": query.from_, "to": query.to}
    call.params |= {name: stringify_json(value) for name, value in values.items()}
    call.params |= {"index": query.index, "since": since}
    return call


def change(data: bytes) -> Change:
    """Reads the data of a `change` event."""
    body = parse_json(data)
    return Change(body["table"], body["key"], _row_or_none(body["row"]), _version(body["version"]))


def key_change(data: bytes) -> KeyChange:
    """Reads the data of a `change` event that was asked for with `rows=false`."""
    body = parse_json(data)
    return KeyChange(body["table"], body["key"], _version(body["version"]))


def too_large(data: bytes) -> TooLarge:
    """Reads the data of a `too_large` event."""
    body = parse_json(data)
    return TooLarge(body["table"], body["key"], _version(body["version"]))


def _fetch(rows: Iterable[RowId], pull: Pull, value: Callable[[Any], T]) -> Call[Answer[T]]:
    body = _encode({"rows": _names(rows)})
    return Call("/v1/read", _answer(value), {"pull": pull}, body=body)


def _names(rows: Iterable[RowId]) -> list[dict[str, str]]:
    return [{"table": row.table, "key": row.key} for row in rows]


def _query(
    query: Query, more: Mapping[str, object], pull: Pull, value: Callable[[Any], T]
) -> Call[Answer[T]]:
    if isinstance(query.equals, str):
        raise TypeError("`equals` must be a list, with a value for each leading field")
    body = {name.rstrip("_"): given for name, given in vars(query).items()} | dict(more)
    if not query.reverse:
        # A replica of the previous release does not know the name.
        del body["reverse"]
    index = f"{query.table}.{query.index}"
    return Call("/v1/query", _answer(value), {"pull": pull}, body=_encode(body), index=index)


def _field_names(fields: Sequence[str]) -> list[str]:
    if isinstance(fields, str):
        raise TypeError("the fields to add up must be a list of names")
    return list(fields)


def _for_later_pages(pull: Pull) -> Pull:
    """The session carries whatever a strong first page saw to all the others."""
    return "recent" if pull == "strong" else pull


def _page(table: str, body: Any) -> Page:
    too_large = [RowId(table, key) for key in body.get("too_large", [])]
    return Page([_row(row) for row in body["rows"]], body["next"], too_large)


def _answer(value: Callable[[Any], T]) -> Callable[[Response], tuple[Answer[T], str]]:
    def decode(response: Response) -> tuple[Answer[T], str]:
        body = response.json
        # The fleet has made a `Version` of that field.
        answer = Answer(value(body), body["version"], body["stale"], body["age_ms"])
        return answer, body["session"]

    return decode


def _saved(response: Response) -> tuple[Saved, str]:
    body = response.json
    saved = Saved(body["saved"]["log"], body["saved"]["seq"], body.get("replayed", False))
    return saved, body["session"]


def _row(body: Any) -> Row:
    ranks = body.get("ranks", {})
    return Row(body["table"], body["key"], body["registers"], body["counters"], body["sets"], ranks)


def _row_or_none(body: Any) -> Row | None:
    return None if body is None else _row(body)


def _version(body: Any) -> Version:
    return complete(body, NO_VECTOR)[0]


def _encode(body: object) -> bytes:
    return stringify_json(body).encode()


def _check_key(key: str) -> None:
    if not 1 <= len(key.encode()) <= MAX_KEY_BYTES or CONTROL_CHARACTER.search(key):
        raise ValueError("an idempotency key must be 1 to 255 bytes, with no control characters")


def _table_path(table: str, call: str) -> str:
    """A valid table name needs no escaping, and an invalid one must not change the path."""
    if not re.fullmatch(r"[A-Za-z0-9_-]{1,64}", table):
        raise ValueError("a table name must be 1 to 64 letters, digits, `_` or `-`")
    return f"/v1/tables/{table}/{call}"
