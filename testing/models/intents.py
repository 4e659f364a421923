#!/usr/bin/env python3
"""Every reachable state of a checked delete beside a write with `if_exists` (rule W11).

There are two logs, the deleter's and another. The write may go to either, and may wait for any
time. A plain write to the row may come at any time, and leaves the delete's condition true, as when
that tests another row. The deleter's hold on the tidemark may end at any time.

A tide takes one entry of one log. Each replica applies the tides in order, at its own pace. The
promise is that the delete is never accepted unless it has seen the write, or the write has seen it.
"""

from __future__ import annotations

import sys
from collections.abc import Iterator
from typing import NamedTuple

from exhaustive import put, search

DELETER = 0
CHANGES = {"update", "plain", "delete"}
SWITCHES = (
    "delete_without_intent",
    "intent_awaits_no_floor",
    "intent_outlasts_a_change",
    "intent_outlasts_its_hold",
    "intent_ends_by_another_log",
    "update_ignores_intents",
    "update_ignores_later_intents",
)


class Entry(NamedTuple):
    kind: str
    log: int
    # The last tide that it has seen. In an empty segment, the log's floor.
    seen: int
    oldest_seen: int = 0


class State(NamedTuple):
    tides: tuple[Entry, ...] = ()
    logs: tuple[tuple[Entry, ...], ...] = ((), ())
    applied: tuple[int, ...] = (0, 0)
    deleter: str = "idle"
    # The tide that the intent has seen, and whether that still holds the tidemark back.
    announced: int = 0
    is_held: bool = False
    writer: str = "idle"
    writer_at: int = 0
    arrived: int = 0
    has_plain: bool = False


def least(tides: tuple[Entry, ...], field: str, logs: tuple[int, ...] = (0, 1)) -> int:
    """The lowest of those logs' floors, or of their `oldest_seen`."""
    last = {it.log: getattr(it, field) for it in tides if it.kind == "empty"}
    return min(last.get(log, 0) for log in logs)


def has_changed(tides: tuple[Entry, ...], since: int) -> bool:
    return any(it.kind in CHANGES for it in tides[since:])


def number(tides: tuple[Entry, ...], kind: str) -> int:
    """The tide with an entry of that kind, or 0."""
    return next((at + 1 for at, it in enumerate(tides) if it.kind == kind), 0)


def append(s: State, entry: Entry) -> State:
    return s._replace(logs=put(s.logs, entry.log, (*s.logs[entry.log], entry)))


def deleter_steps(s: State, switch: str) -> Iterator[tuple[str, State]]:
    now = s.applied[DELETER]
    known = s.tides[:now]
    delete = append(s, Entry("delete", DELETER, now))._replace(deleter="done", is_held=False)
    if s.deleter == "idle":
        if switch == "delete_without_intent":
            yield "delete stamped", delete
        waits = s._replace(deleter="waits", announced=now, is_held=True)
        yield "intent stamped", append(waits, Entry("intent", DELETER, now))
    if s.is_held:
        yield "hold ends", s._replace(is_held=False)
    if (
        s.deleter == "waits"
        and (intent := number(known, "intent"))
        and (least(known, "seen") >= intent or switch == "intent_awaits_no_floor")
        and (not has_changed(known, s.announced) or switch == "intent_outlasts_a_change")
        and (s.is_held or switch == "intent_outlasts_its_hold")
    ):
        yield "delete stamped", delete


def writer_steps(s: State, switch: str) -> Iterator[tuple[str, State]]:
    if s.writer == "idle":
        for at, now in enumerate(s.applied):
            yield f"update arrives at {at}", s._replace(writer="waits", writer_at=at, arrived=now)
    if s.writer != "waits":
        return
    known = s.tides[: s.applied[s.writer_at]]
    intent = number(known, "intent")
    if intent > s.arrived:
        may_stamp = switch == "update_ignores_later_intents"
    else:
        holder = 1 - DELETER if switch == "intent_ends_by_another_log" else DELETER
        is_held = intent > least(known, "oldest_seen", (holder,))
        is_open = is_held and not has_changed(known, s.announced)
        may_stamp = not is_open or switch == "update_ignores_intents"
    if may_stamp and not number(known, "delete"):
        update = Entry("update", s.writer_at, s.arrived)
        yield "update stamped", append(s, update)._replace(writer="done")


def store_steps(s: State) -> Iterator[tuple[str, State]]:
    for log, (waiting, now) in enumerate(zip(s.logs, s.applied, strict=True)):
        if now < len(s.tides):
            yield f"{log} applies {now + 1}", s._replace(applied=put(s.applied, log, now + 1))
        holds = [s.announced] * (s.is_held and log == DELETER)
        holds += [s.arrived] * (s.writer == "waits" and s.writer_at == log)
        # Only whether these have passed the intent matters, so a log pushes when that changes.
        intent = number(s.tides[:now], "intent")
        empty = Entry("empty", log, intent, intent if min([now, *holds]) >= intent else 0)
        if intent and empty not in (*s.tides, *waiting):
            yield f"{log} pushes", append(s, empty)
        if waiting:
            entry, rest = waiting[0], s._replace(logs=put(s.logs, log, waiting[1:]))
            if entry.kind == "delete" and has_changed(s.tides, entry.seen):
                yield "delete dropped", rest
            else:
                yield f"{entry.kind} of {log} gathered", rest._replace(tides=(*s.tides, entry))
    if not s.has_plain:
        yield "plain gathered", s._replace(has_plain=True, tides=(*s.tides, Entry("plain", 1, 0)))


def broken(s: State) -> str | None:
    """A stamped update is saved, and an accepted delete has seen all earlier tides."""
    delete, update = number(s.tides, "delete"), number(s.tides, "update")
    is_erased = delete and s.writer == "done" and not 0 < update < delete
    return "a saved update is erased" if is_erased else None


def main() -> int:
    surprises = 0
    for switch in ("", *SWITCHES):

        def steps(s: State, switch: str = switch) -> list[tuple[str, State]]:
            return [*deleter_steps(s, switch), *writer_steps(s, switch), *store_steps(s)]

        outcome = search(State(), steps, broken)
        is_expected = outcome.startswith("FAILS") == bool(switch)
        surprises += not is_expected
        print(f"{switch or 'the design'} {outcome}{'' if is_expected else '  UNEXPECTED'}")
    return 1 if surprises else 0


if __name__ == "__main__":
    sys.exit(main())
