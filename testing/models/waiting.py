#!/usr/bin/env python3
"""Writes that wait (docs/protocol/writes.md), under random schedules.

    python3 waiting.py [RUNS]          the design, then every switch
    python3 waiting.py SWITCH SEED     one history, with its trace

A write's past is what a read at its replica would have shown at its arrival, and what its tokens
cover. It is stored as a tide, `seen`, and some later segments, `plus`. A strong write takes its
past at the end of its pull. The oracle keeps each past as a set of writes, and never looks at
`seen` or `plus`. The database keeps one joined state, and drops metadata as early as the tidemark
allows.

Writes wait for any time: for their turn, a token, a pull, a key's home or a dropped proposal. Half
of the histories have wrong clocks. In a calm at the end, every write must get an answer.
"""

import random
import sys
from collections.abc import Iterable
from copy import copy
from dataclasses import dataclass, field, replace
from multiprocessing import Pool
from typing import NamedTuple

# Switches are off because they change the design. They gain nothing that was measured: name one on
# the command line to see why its rule is needed. See journal/pasts.md.
MUST_FAIL = {
    "past_at_stamp": "a write has seen all that its replica has at the end of its wait",
    "past_is_one_tide": "a token counts as the whole tide that brings its segment",
    "own_log_whole": "a write has seen all of its own log before it",
    "no_hold": "a write that waits does not hold the tidemark back",
    "one_floor": "it holds back the same floor that resent writes wait for",
    "guard_by_seen": "the gatherer judges a proposal by `seen`, and not by `checked`",
    "one_delete": "a tombstone has the segment of its newest delete only",
    "timestamp_at_stamp": "the timestamp is taken at the end of the wait",
    "strong_sees_delete": "a strong write is not refused for a delete that came after its arrival",
    "deletion_leaves_no_receipt": "`row_deleted` is not recorded for the key",
}
ROWS, LOGS = "ab", (1, 2, 3)
KINDS = "set", "set", "incr", "add", "remove", "delete"
NEVER = 10**9

ByLog = dict[int, int]
Dot = tuple[int, int, int]  # A log, a segment, and an index in that.
Value = tuple[int | None, int, bool]  # The register's writer, the counter, and the one member.


class Broken(Exception):
    """A promise is broken."""


def require(holds: object, otherwise: str) -> None:
    if not holds:
        raise Broken(otherwise)


def zeros() -> ByLog:
    return dict.fromkeys(LOGS, 0)


class Candidate(NamedTuple):
    rank: tuple[int, ...]
    origin: tuple[int, int, int]  # Its log, segment and tide.
    writer: int


class Row(NamedTuple):
    deletes: dict[int, tuple[int, int]]  # For each log, the segment and tide of its newest delete.
    register: frozenset[Candidate] = frozenset()
    counter: int = 0
    adds: frozenset[tuple[int, int, int]] = frozenset()  # Each add's log, segment and tide.


class Token(NamedTuple):
    seen: int
    plus: ByLog
    writes: frozenset[int]  # For the oracle only.

    def join(self, other: "Token") -> "Token":
        plus = {log: max(self.plus[log], other.plus[log]) for log in LOGS}
        return Token(max(self.seen, other.seen), plus, self.writes | other.writes)


@dataclass
class Call:
    """What a client sends, perhaps several times."""

    ops: list[tuple[str, str]]
    is_strong: bool
    key: int | None = None
    home: int | None = None
    cutoff: int = 0  # The tide that ends the key's fast path.


@dataclass(eq=False)
class Write:
    id: int
    call: Call
    ops: list[tuple[str, str]]
    arrived: int
    held: int  # The tide at its arrival.
    past: Token
    timestamp: int
    pull: ByLog | None  # What a strong write still waits for.
    dot: Dot = (0, 0, 0)
    is_refused: bool = False
    is_proposal: bool = False
    checked: int = 0

    def undoes(self, other: "Write") -> bool:
        return any(kind != "delete" and (row, "delete") in other.ops for row, kind in self.ops)


@dataclass
class Tide:
    writes: frozenset[int] = frozenset()
    rows: dict[str, Row] = field(default_factory=lambda: {row: Row({}) for row in ROWS})
    receipts: frozenset[int] = frozenset()
    vector: ByLog = field(default_factory=zeros)
    floor: ByLog = field(default_factory=zeros)
    oldest_seen: ByLog = field(default_factory=zeros)


class Segment(NamedTuple):
    writes: list[Write]
    floor: int
    oldest_seen: int


@dataclass
class Replica:
    log: int
    skew: int
    applied: int = 0
    saved: int = 0
    unsent: list[Write] = field(default_factory=list)
    segments: list[Segment] = field(default_factory=list)
    waiting: list[Write] = field(default_factory=list)
    fast_keys: set[int] = field(default_factory=set)


def oracle(writes: list[Write], row: str) -> Value:
    ops = [(write, kind) for write in writes for name, kind in write.ops if name == row]
    deletes = {write.id for write, kind in ops if kind == "delete"}

    def live(wanted: str) -> list[Write]:
        return [write for write, kind in ops if kind == wanted and deletes <= write.past.writes]

    def unseen(kind: str, by: str) -> list[Write]:
        return [it for it in live(kind) if all(it.id not in o.past.writes for o in live(by))]

    winner = max(unseen("set", "set"), key=lambda it: (it.timestamp, it.dot), default=None)
    return winner.id if winner else None, len(live("incr")), bool(unseen("add", "remove"))


class World:
    def __init__(self, switch: str, seed: int, trace: bool = False) -> None:
        self.switch, self.random, self.trace = switch, random.Random(seed), trace
        self.has_right_clocks = seed % 2 == 0
        skews = [0] if self.has_right_clocks else [0, 900, -900, 10**6]
        self.replicas = {log: Replica(log, self.random.choice(skews)) for log in LOGS}
        self.now = self.term = 0
        self.tides = [Tide()]
        self.counted: dict[int, Write] = {}
        self.tokens: list[Token] = []
        self.keyed: list[Call] = []
        self.refused_keys: set[int | None] = set()

    def say(self, *what: object) -> None:
        if self.trace:
            print(*what)

    def apply(self, rows: dict[str, Row], write: Write, tide: int) -> dict[str, Row]:
        def sees(log: int, seq: int, in_tide: int) -> bool:
            is_own = self.switch == "own_log_whole" and log == write.dot[0]
            return in_tide <= write.past.seen or write.past.plus.get(log, 0) >= seq or is_own

        rows = dict(rows)
        log, seq = (0, tide) if write.is_proposal else write.dot[:2]
        for name, kind in write.ops:
            deletes, register, counter, adds = rows[name]
            if kind == "delete":
                if self.switch == "one_delete":
                    deletes = {other: (NEVER, at) for other, (_, at) in deletes.items()}
                rows[name] = Row({**deletes, log: (seq, tide)})
            elif all(sees(other, *at) for other, at in deletes.items()):
                rank = (write.timestamp, *write.dot)
                if kind == "set":
                    register = frozenset(it for it in register if not sees(*it.origin))
                    register |= {Candidate(rank, (log, seq, tide), write.id)}
                elif kind == "add":
                    adds |= {(log, seq, tide)}
                elif kind == "remove":
                    adds = frozenset(add for add in adds if not sees(*add))
                rows[name] = Row(deletes, register, counter + (kind == "incr"), adds)
        return rows

    def own_writes(self, replica: Replica) -> list[Write]:
        """The saved writes that `replica` shows on top of its tides."""
        covered = self.tides[replica.applied].vector[replica.log]
        segments = replica.segments[covered : replica.saved]
        return [write for it in segments for write in it.writes if not write.is_proposal]

    def token(self, replica: Replica) -> Token:
        tide, own = self.tides[replica.applied], self.own_writes(replica)
        plus = zeros() | {replica.log: replica.saved if own else 0}
        return Token(replica.applied, plus, tide.writes | {write.id for write in own})

    def read(self, replica: Replica) -> None:
        rows, token = self.tides[replica.applied].rows, self.token(replica)
        for write in self.own_writes(replica):
            rows = self.apply(rows, write, replica.applied + 1)
        for name, (_, register, counter, adds) in rows.items():
            got = max(register).writer if register else None, counter, bool(adds)
            expected = oracle([self.counted[it] for it in token.writes], name)
            require(got == expected, f"row {name} reads {got}, and should be {expected}")
        self.tokens.append(token)

    def new_call(self, replica: Replica) -> Call:
        pick = self.random
        if self.keyed and pick.random() < 0.2:
            return pick.choice(self.keyed[-3:])
        ops = [(row, pick.choice(KINDS)) for row in pick.sample(ROWS, pick.randint(1, 2))]
        call = Call(ops, is_strong=pick.random() < 0.2)
        if pick.random() < 0.4:
            call.key, call.cutoff = len(self.keyed), len(self.tides) + 2
            call.home = pick.choice([None, replica.log, *LOGS])
            self.keyed.append(call)
        return call

    def arrive(self, replica: Replica) -> None:
        if len(replica.waiting) > 3:
            return
        call, past = self.new_call(replica), self.token(replica)
        pull = {log: it.saved for log, it in self.replicas.items()} if call.is_strong else None
        timestamp = self.now + replica.skew
        write = Write(self.now, call, call.ops, self.now, replica.applied, past, timestamp, pull)
        count = min(len(self.tokens), self.random.randint(0, 2))
        for token in self.random.sample(self.tokens[-4:], count):
            write.past = write.past.join(token)
        replica.waiting.append(write)
        self.say("arrives at", replica.log, write)

    def step(self, replica: Replica, write: Write) -> None:
        """Takes a waiting write as far as it can go."""
        tide, call = self.tides[replica.applied], write.call

        def has(segments: ByLog) -> bool:
            return all(tide.vector[log] >= segments[log] or log == replica.log for log in LOGS)

        if call.key in tide.receipts or call.key in replica.fast_keys:
            replica.waiting.remove(write)
            return
        is_behind = replica.applied < write.past.seen or not has(write.past.plus)
        is_undecided = tide.vector[replica.log] < write.dot[1]
        if is_behind or is_undecided or not has(write.pull or zeros()):
            return
        if write.pull:
            self.finish_pull(write, self.token(replica))
            write.timestamp = self.now + replica.skew
        is_fast = call.key is None or (call.home == replica.log and replica.applied < call.cutoff)
        if not is_fast and call.home and tide.floor[call.home] < call.cutoff:
            return
        if write.is_refused and (call.key is None or self.switch == "deletion_leaves_no_receipt"):
            self.refused_keys.add(call.key)
            replica.waiting.remove(write)
        else:
            self.stamp(replica, write, is_fast)

    def finish_pull(self, write: Write, token: Token) -> None:
        unseen = (self.counted[it] for it in token.writes - write.past.writes)
        is_deleted = any(it.timestamp >= write.timestamp and write.undoes(it) for it in unseen)
        write.is_refused, write.pull = is_deleted and self.switch != "strong_sees_delete", None
        write.past = write.past.join(token)

    def stamp(self, replica: Replica, write: Write, is_fast: bool) -> None:
        write.dot = replica.log, len(replica.segments) + 1, len(replica.unsent)
        ops = [] if write.is_refused else write.ops
        stored = replace(write, ops=ops, is_proposal=not is_fast, checked=replica.applied)
        if self.switch == "past_at_stamp":
            stored.past = write.past._replace(seen=replica.applied)
        elif self.switch == "past_is_one_tide":
            others = [log for log in LOGS if log != replica.log]
            seen, plus = write.past[:2]
            while any(self.tides[seen].vector[log] < plus[log] for log in others):
                seen += 1
            stored.past = write.past._replace(seen=seen)
        elif self.switch == "timestamp_at_stamp":
            stored.timestamp = max(write.timestamp, self.now + replica.skew)
        replica.unsent.append(stored)
        self.say("stamped", write.id, write.dot, "at tide", replica.applied)
        if is_fast:
            replica.waiting.remove(write)
            if write.call.key is not None:
                replica.fast_keys.add(write.call.key)
            self.count(stored)

    def count(self, write: Write) -> None:
        key, others = write.call.key, self.counted.values()
        if key is not None:
            require(key not in self.refused_keys or not write.ops, "a refused key counts")
            require(all(other.call.key != key for other in others), "a key counts twice")
        for other in others if self.has_right_clocks else ():
            has_seen_later = other.id in write.past.writes and other.arrived > write.arrived
            require(not (has_seen_later and write.undoes(other)), "a write undoes a later delete")
            first, last = sorted([write, other], key=lambda it: it.arrived)
            is_in_order = first.call.is_strong or first.timestamp < last.timestamp
            require(is_in_order, "a write outranks a later one")
        self.counted[write.id] = write

    def push(self, replica: Replica) -> None:
        held = [write.held for write in replica.waiting if self.switch != "no_hold"]
        oldest_seen = min([replica.applied, *held])
        floor = oldest_seen if self.switch == "one_floor" else replica.applied
        replica.segments.append(Segment(replica.unsent, floor, oldest_seen))
        replica.unsent = []

    def cut_tide(self, logs: Iterable[int]) -> None:
        number, writes = len(self.tides), []
        tide = Tide(**{name: copy(value) for name, value in vars(self.tides[-1]).items()})
        for log in logs:
            for segment in self.replicas[log].segments[tide.vector[log] :]:
                writes += segment.writes
                tide.vector[log] += 1
                tide.floor[log], tide.oldest_seen[log] = segment.floor, segment.oldest_seen
        for write in writes:
            if write.is_proposal:
                checked = write.past.seen if self.switch == "guard_by_seen" else write.checked
                if checked < self.term or write.call.key in tide.receipts:
                    continue
                self.count(write)
            if write.call.key is not None:
                tide.receipts |= {write.call.key}
            tide.rows = self.apply(tide.rows, write, number)
            tide.writes |= {write.id}
        tidemark = min(tide.oldest_seen.values())
        tide.rows = {name: drop_stable(row, tidemark) for name, row in tide.rows.items()}
        self.tides.append(tide)
        self.say("tide", number, tide.vector, "tidemark", tidemark)

    def pull(self, replica: Replica) -> None:
        replica.applied = min(replica.applied + 1, len(self.tides) - 1)
        replica.saved = max(replica.saved, self.tides[replica.applied].vector[replica.log])

    def move(self, move: str, replica: Replica) -> None:
        if move == "arrive":
            self.arrive(replica)
        elif move == "step" and replica.waiting:
            self.step(replica, self.random.choice(replica.waiting))
        elif move == "push":
            self.push(replica)
        elif move == "save":
            replica.saved = len(replica.segments)
        elif move == "pull":
            self.pull(replica)
        elif move == "cut":
            self.cut_tide(self.random.sample(LOGS, self.random.randint(1, 3)))
        elif move == "take over":
            self.term = len(self.tides) - 1
        if move in ("save", "read"):
            self.read(replica)

    def run(self) -> None:
        weights = {"arrive": 4, "step": 8, "push": 4, "save": 3, "pull": 7, "read": 2.0}
        weights |= {"cut": self.random.choice([0.5, 2]), "take over": 0.2}
        for move in self.random.choices(list(weights), list(weights.values()), k=300):
            self.now += 100
            self.move(move, self.replicas[self.random.choice(LOGS)])
        for _ in range(10):
            for replica in self.replicas.values():
                while replica.applied < len(self.tides) - 1:
                    self.pull(replica)
                for write in list(replica.waiting):
                    self.step(replica, write)
                self.push(replica)
                self.read(replica)
            self.cut_tide(LOGS)
        require(not any(it.waiting for it in self.replicas.values()), "a write gets no answer")
        require(not any(row.deletes for row in self.tides[-1].rows.values()), "a tombstone stays")


def drop_stable(row: Row, tidemark: int) -> Row:
    deletes, register, counter, adds = row
    stable = sorted(it for it in register if it.origin[2] <= tidemark)
    register = register.difference(stable[:-1])
    deletes = {log: at for log, at in deletes.items() if at[1] > tidemark}
    adds = frozenset(add if add[2] > tidemark else (0, 1, 0) for add in adds)
    return Row(deletes, register, counter, adds)


def explore(job: tuple[str, int]) -> tuple[str, str | None]:
    """The switch, and its first failure in so many histories."""
    switch, runs = job
    for seed in range(runs):
        try:
            World(switch, seed).run()
        except Broken as why:
            return switch, f"FAILS at seed {seed}: {why}"
    return switch, None


def main(arguments: list[str]) -> bool:
    """Whether the design holds, and every switch fails."""
    if len(arguments) == 2:
        World(arguments[0], int(arguments[1]), trace=True).run()
        return True
    runs, is_good = int(arguments[0]) if arguments else 2000, True
    with Pool(4) as pool:
        for switch, failure in pool.imap(explore, [(it, runs) for it in ("design", *MUST_FAIL)]):
            is_wrong = bool(failure) != (switch in MUST_FAIL)
            is_good &= not is_wrong
            result = failure or f"passes: {runs} histories"
            print(f"{switch:27} {result}{'   <-- UNEXPECTED' * is_wrong}", flush=True)
    return is_good


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
