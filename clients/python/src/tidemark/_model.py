"""Rows, the operations that change them, and what reads return."""

import dataclasses
import math
from dataclasses import dataclass
from datetime import timedelta
from typing import Any, Generic, Literal, TypeAlias, TypeVar

T_co = TypeVar("T_co", covariant=True)

Pull: TypeAlias = Literal["recent", "strong", "none"]
"""How current a read must be. Each is at least as current as the session.

`recent`: pulled from the bucket within a second, or else marked stale. `strong`: with every write
that was saved anywhere before the read began, or else an error. `none`: whatever the replica has.
"""


@dataclass(frozen=True, slots=True)
class Op:
    """One change to one row. `RowId` makes them, and they do nothing until they are written."""

    json: dict[str, Any]


@dataclass(frozen=True, slots=True)
class Condition:
    """One test of one row, for a write's `only_if`. `RowId` makes them."""

    json: dict[str, Any]

    def __bool__(self) -> bool:
        raise TypeError("a condition reads nothing by itself; pass it to `write` in `only_if`")


@dataclass(frozen=True, slots=True, order=True)
class RowId:
    """Names a row, and makes the operations that change it and the conditions that test it."""

    table: str
    key: str

    def set(self, field: str, value: object, *, rank: int | None = None) -> Op:
        """Gives a register any JSON value. Of two concurrent values, the later one wins.

        With a `rank`, a signed 64-bit integer, the highest wins instead, in any order of arrival.
        """
        if rank is None:
            return self._op("set", field=field, value=value)
        return self._op("set", field=field, value=value, rank=rank)

    def unset(self, field: str) -> Op:
        """Takes a register's value away."""
        return self._op("unset", field=field)

    def incr(self, field: str, by: int = 1) -> Op:
        """Adds to a counter. `by` may be negative."""
        return self._op("incr", field=field, by=by)

    def unset_counter(self, field: str) -> Op:
        """Removes a counter. Only a write with `only_if` can. A concurrent increment stays."""
        return self._op("unset_counter", field=field)

    def add(self, field: str, member: str) -> Op:
        """Puts a member in a set. It wins over a concurrent remove."""
        return self._op("add", field=field, member=member)

    def remove(self, field: str, member: str) -> Op:
        """Takes a member out of a set."""
        return self._op("remove", field=field, member=member)

    def delete(self) -> Op:
        """Deletes the row. It wins over every concurrent change."""
        return self._op("delete")

    def expire(self, after_s: float | timedelta) -> Op:
        """Has the row deleted some time after that many seconds have passed since this write.

        It sets the register `_expires`. Another `expire` replaces the time, and `unset` cancels it.
        """
        seconds = after_s.total_seconds() if isinstance(after_s, timedelta) else after_s
        return self._op("expire", after_s=math.ceil(seconds))

    def exists(self) -> Condition:
        """The row exists."""
        return self._test(exists=True)

    def is_missing(self) -> Condition:
        """The row does not exist."""
        return self._test(exists=False)

    def is_set(self, field: str) -> Condition:
        """A register has a value, which may be `None`."""
        return self._test(register=field, exists=True)

    def is_unset(self, field: str) -> Condition:
        """A register has no value."""
        return self._test(register=field, exists=False)

    def equals(self, field: str, value: object) -> Condition:
        """A register has this value."""
        return self._test(register=field, equals=value)

    def register_at_least(self, field: str, bound: float) -> Condition:
        """A register is a number, and is `bound` or more."""
        return self._test(register=field, at_least=bound)

    def register_at_most(self, field: str, bound: float) -> Condition:
        """A register is a number, and is `bound` or less."""
        return self._test(register=field, at_most=bound)

    def at_least(self, field: str, bound: int) -> Condition:
        """A counter is `bound` or more. An absent one is 0, unless a register has its name."""
        return self._test(counter=field, at_least=bound)

    def at_most(self, field: str, bound: int) -> Condition:
        """A counter is `bound` or less. An absent one is 0, unless a register has its name."""
        return self._test(counter=field, at_most=bound)

    def contains(self, field: str, member: str) -> Condition:
        """A set has this member."""
        return self._test(set=field, member=member, exists=True)

    def lacks(self, field: str, member: str) -> Condition:
        """A set does not have this member."""
        return self._test(set=field, member=member, exists=False)

    def unchanged_since(self, tide: "Version | int") -> Condition:
        """Nothing has been written to the row since a read. Give it that read's `version`."""
        return self._test(unchanged_since=_since(tide))

    def not_deleted_since(self, tide: "Version | int") -> Condition:
        """The row has not been deleted since that read, whether or not it exists again."""
        return self._test(not_deleted_since=_since(tide))

    def _test(self, **test: object) -> Condition:
        return Condition({"table": self.table, "key": self.key, **test})

    def _op(self, op: str, **details: object) -> Op:
        return Op({"op": op, "table": self.table, "key": self.key, **details})


@dataclass(frozen=True, slots=True)
class Row:
    """A row. Registers, counters and sets have separate names, and sets come sorted."""

    table: str
    key: str
    registers: dict[str, Any]
    counters: dict[str, int]
    sets: dict[str, list[str]]
    ranks: dict[str, int] = dataclasses.field(default_factory=dict)
    """The ranks of the registers that have one."""

    @property
    def id(self) -> RowId:
        """The row's name, with which to change it."""
        return RowId(self.table, self.key)


@dataclass(frozen=True, slots=True)
class Saved:
    """Where in the bucket a write was saved: a replica's log or else 0, and a place in it."""

    log: int
    seq: int
    replayed: bool = dataclasses.field(default=False, compare=False)
    """Whether an earlier attempt with the same key had been saved. That may be one which this call
    sent itself, and whose answer was lost."""


@dataclass(frozen=True, slots=True)
class Version:
    """Says exactly which writes a read reflects."""

    tide: int
    next_log: int
    logs: dict[int, int]

    def includes(self, write: Saved) -> bool:
        """Whether a read at this version reflects that write."""
        # A log that is no longer listed has ended, and is included whole.
        return write.log < self.next_log and write.seq <= self.logs.get(write.log, write.seq)


class TideOfRead(int):
    """The tide of a read that also showed newer writes of its replica. Conditions send both."""

    plus: dict[str, int]


def _since(read: Version | int) -> object:
    if isinstance(read, Version):
        return {"tide": int(read.tide), "logs": {str(log): seq for log, seq in read.logs.items()}}
    return {"tide": int(read), "plus": read.plus} if isinstance(read, TideOfRead) else read


@dataclass(frozen=True, slots=True)
class Answer(Generic[T_co]):
    """What a read found, and how current that is."""

    value: T_co
    version: Version
    stale: bool
    """Whether the replica could not reach the bucket, and answered from what it had."""
    age_ms: int
    """The time since the replica last pulled from the bucket."""


@dataclass(frozen=True, slots=True)
class Page:
    """One page of a scan or a query.

    `next` is the following page's `after`, if there may be one. In reverse, it is its `before`.
    """

    rows: list[Row]
    next: str | None
    too_large: list[RowId] = dataclasses.field(default_factory=list)
    """The page's other rows, which have more than 64 MiB. Read those with `fields`."""


@dataclass(frozen=True, slots=True)
class Totals:
    """How many rows there are, and the sums of some of their fields."""

    count: int
    sums: dict[str, int | float]
    """Each is exact: an `ExactNumber` where a `float` would round it."""
    skipped: dict[str, int]
    """For each of those fields, the rows in which it is no number."""


@dataclass(frozen=True, slots=True)
class Group:
    """The `Totals` of the rows that have `value` in a field."""

    value: Any
    count: int
    sums: dict[str, int | float] = dataclasses.field(default_factory=dict)
    skipped: dict[str, int] = dataclasses.field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class Groups:
    """One page of groups. `next` is the following page's `after`, if there is one."""

    groups: list[Group]
    next: str | None


@dataclass(frozen=True, slots=True)
class Fields:
    """One page of a row. `next` is the following page's `after`, if there is one."""

    row: Row | None
    """Has only this page's registers, counters and set members. A set may go on in the next."""
    next: str | None


@dataclass(frozen=True, slots=True)
class Digest:
    """A hash and a count of every row. Replicas that hold the same rows give the same one."""

    digest: str
    rows: int


@dataclass(frozen=True, slots=True)
class Change:
    """A row as it is after a change, or `None` if it is gone.

    Quick changes to one row may come as one, and one may come twice.
    """

    table: str
    key: str
    row: Row | None
    version: Version


@dataclass(frozen=True, slots=True)
class KeyChange:
    """Names a row that has changed. A watch with `rows=False` gives this in place of `Change`."""

    table: str
    key: str
    version: Version


@dataclass(frozen=True, slots=True)
class Reset:
    """Changes were missed. Read the rows again with `pull="strong"`; the watch goes on."""


@dataclass(frozen=True, slots=True)
class TooLarge:
    """A changed row is over 64 MiB, or too large to fetch in time. Read it with `fields`."""

    table: str
    key: str
    version: Version


Event: TypeAlias = Change | KeyChange | TooLarge | Reset
