#!/usr/bin/env python3
"""One order for all writes (rule T1), under random schedules. See journal/one-order.md.

    python3 order.py [RUNS]          the design, then every switch
    python3 order.py SWITCH SEED     one history, with its trace

Three replicas write, save and pull at their own pace. A write may bring the token of another
replica, and then waits until its own has caught up. Times are in milliseconds.
"""

import random
import sys
from dataclasses import dataclass, field
from itertools import permutations

# Switches are off because they change the design. Name one on the command line to see why its rule
# is needed.
MUST_FAIL = {
    "order_by_timestamp": "a write's logical time is its timestamp",
    "no_eras": "a write is always dated after all that it has seen",
    "order_ignores_own_log": "the own saved writes do not raise the logical time",
    "order_ignores_token": "a token's segment does not raise it",
    "order_ignores_token_tide": "a token's tide does not raise it",
    "order_at_stamp": "a write that has waited is put after all that its replica has by then",
    "era_by_own_clock": "the writer's clock alone begins an era",
    "era_by_tide_date": "the tide's date alone begins an era",
}
STEP, MAX_LAG, MAX_LEAD, MAX_DATE_LAG = 100, 700, 1000, 2000
FAULTS_END, ALL_RIGHT_FROM, END = 5000, 10_000, 13_000
START, ERRORS = 10**12, (0, 0, 0, 300, -300, 2500, -60_000, 3_600_000)

LogicalTime = tuple[int, int]


class Broken(Exception):
    pass


@dataclass(frozen=True)
class Version:
    """What a read shows, and so also a token."""

    tide: int
    own: frozenset[int]
    own_latest: LogicalTime


@dataclass
class Write:
    log: int
    at: int
    timestamp: int
    arrived: Version
    token: Version
    past: frozenset[int] = frozenset()
    time: LogicalTime = (0, 0)
    stamped_at: int = 0


@dataclass
class Tide:
    writes: frozenset[int] = frozenset()
    latest: LogicalTime = (0, 0)
    date: int = START


@dataclass
class Replica:
    applied: int = 0
    saved: list[int] = field(default_factory=list)
    unsaved: list[int] = field(default_factory=list)
    waiting: list[Write] = field(default_factory=list)


class History:
    def __init__(self, switch: str, seed: int, trace: bool) -> None:
        self.switch, self.random, self.trace = switch, random.Random(seed), trace
        self.wrong = ("nothing", "replica 0 is behind", "the gatherer", "anything")[seed % 4]
        self.tides, self.replicas = [Tide()], [Replica() for _ in range(3)]
        self.writes: list[Write] = []
        self.now = 0

    def clock(self, log: int | None) -> int:
        """The store's time as the replica `log` knows it, or else the gatherer."""
        is_wrong = self.wrong == "anything" or (self.wrong == "the gatherer" and log is None)
        error = self.random.choice(ERRORS) if is_wrong else 0
        if self.wrong == "replica 0 is behind" and log == 0:
            error = -60_000
        return START + self.now + error * (self.now < FAULTS_END)

    def version(self, replica: Replica) -> Version:
        own = frozenset(replica.saved)
        latest = max((self.writes[it].time for it in own), default=(0, 0))
        return Version(replica.applied, own, latest)

    def logical_time(self, write: Write, replica: Replica) -> LogicalTime:
        seen = {
            "": self.tides[write.arrived.tide].latest,
            "order_ignores_own_log": write.arrived.own_latest,
            "order_ignores_token": write.token.own_latest,
            "order_ignores_token_tide": self.tides[write.token.tide].latest,
        }
        seen.pop(self.switch, None)
        if self.switch == "order_at_stamp":
            seen[""] = self.tides[replica.applied].latest
        era, latest = (0, 0) if self.switch == "order_by_timestamp" else max(seen.values())
        by_own_clock = latest > write.timestamp + MAX_LEAD
        by_date = latest > self.tides[write.arrived.tide].date + MAX_DATE_LAG
        is_far_ahead = {
            "no_eras": False,
            "era_by_own_clock": by_own_clock,
            "era_by_tide_date": by_date,
        }.get(self.switch, by_own_clock and by_date)
        if is_far_ahead:
            return era + 1, write.timestamp
        return era, max(write.timestamp, latest + 1)

    def stamp_waiting(self, replica: Replica) -> None:
        shown = self.tides[replica.applied].writes | set(replica.saved)
        for write in replica.waiting[:]:
            if write.token.tide <= replica.applied and write.token.own <= shown:
                replica.waiting.remove(write)
                tide = self.tides[max(write.arrived.tide, write.token.tide)]
                write.past = tide.writes | write.arrived.own | write.token.own
                write.time, write.stamped_at = self.logical_time(write, replica), self.now
                replica.unsaved.append(len(self.writes))
                self.writes.append(write)
                if self.trace:
                    print(f"{write.at}: write {len(self.writes) - 1} of {write.log}: {write.time}")

    def gather(self) -> None:
        included = set(self.tides[-1].writes)
        for replica in self.replicas:
            new = [self.writes[it] for it in replica.saved if it not in included]
            if new and (self.random.random() < 0.5 or self.now - new[0].stamped_at > MAX_LAG):
                included.update(replica.saved)
        latest = max((self.writes[it].time for it in included), default=(0, 0))
        self.tides.append(Tide(frozenset(included), latest, self.clock(None) // 1000 * 1000))

    def play(self) -> None:
        for self.now in range(0, END, STEP):
            self.gather()
            for replica in self.replicas:
                lag = self.random.randrange(MAX_LAG // STEP)
                replica.applied = max(replica.applied, len(self.tides) - 1 - lag)
                if self.random.random() < 0.7:
                    replica.saved, replica.unsaved = replica.saved + replica.unsaved, []
                self.stamp_waiting(replica)
            log = self.random.randrange(3)
            replica, other = self.replicas[log], self.random.choice(self.replicas)
            arrived, token = self.version(replica), self.version(other)
            replica.waiting.append(Write(log, self.now, self.clock(log), arrived, token))
            self.stamp_waiting(replica)
        self.check()

    def must_be_in_order(self, write: Write) -> bool:
        """Whether no wrong clock may have disturbed `write`."""
        if write.at >= ALL_RIGHT_FROM or self.wrong in ("nothing", "the gatherer"):
            return True
        return self.wrong == "replica 0 is behind" and write.log != 0

    def check(self) -> None:
        for (a, first), (b, second) in permutations(enumerate(self.writes), 2):
            if first.time < second.time:
                continue
            if a in second.past:
                raise Broken(f"write {b} has seen {a}, and is not after it")
            if first.at < second.at and all(map(self.must_be_in_order, (first, second))):
                raise Broken(f"write {a} beats the later {b}; wrong: {self.wrong}")


def explore(switch: str, runs: int) -> str:
    for seed in range(runs):
        try:
            History(switch, seed, trace=False).play()
        except Broken as why:
            return f"FAILS at seed {seed}: {why}"
    return f"passes: {runs} histories"


def main() -> None:
    if len(sys.argv) == 3:
        History(sys.argv[1], int(sys.argv[2]), trace=True).play()
        return
    runs, unexpected = int(sys.argv[1]) if sys.argv[1:] else 200, 0
    for switch in ("design", *MUST_FAIL):
        result = explore(switch, runs)
        is_wrong = result.startswith("FAILS") != (switch in MUST_FAIL)
        unexpected += is_wrong
        print(f"{switch:24} {result}{'   <-- UNEXPECTED' * is_wrong}", flush=True)
    sys.exit(unexpected > 0)


if __name__ == "__main__":
    main()
