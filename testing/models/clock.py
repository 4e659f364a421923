#!/usr/bin/env python3
"""The rules for wrong clocks (T1 to T4 and K4), under random schedules. See journal/no-clock.md.

    python3 clock.py [RUNS]          the design, then every switch
    python3 clock.py SWITCH SEED     one history, with its trace

There are three small worlds. In `registers`, machines with any clocks set one register. In
`Expiry`, one clock is right, and all others jump, stand still or run up to twice as fast, timers
included. In `Homes`, one dated key after another is sent to its home and to other replicas. Tides
are taken as protocol.py shows them to be, and proposals as once.py does. Times are in seconds.
"""

import random
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

# Switches are off because they change the design. They gain nothing that was measured: name one on
# the command line to see why its rule is needed. See journal/planted-bugs.md.
MUST_FAIL = {
    "rank_all_values": "T1: timestamps also rank the values that a write has seen",
    "drop_losers": "T1: a register keeps only the value that is winning",
    "inherit_timestamps": "T1: a write is stamped above all that it has seen",
    "trust_wall_clock": "T2: a timestamp is the wall clock, whatever the store says",
    "expire_by_store": "T2: `expire` is taken although the wall clock and the store disagree",
    "ignore_store": "T3: the store's clock does not count",
    "ignore_gatherer": "T3: the gatherer's clock does not count",
    "ignore_logs": "T3: the replicas' clocks do not count",
    "ignore_joins": "T3: a log's clock counts only from its first segment",
    "forget_ended_logs": "T3: a log's clock stops counting as soon as the log ends",
    "keep_ended_logs": "T3: it counts for ever",
    "timer_adds": "T3: the gatherer's timer is added to old readings",
    "never_falls": "T3: the time of expiry never goes back",
    "uptime_by_timer": "T4: no clock has to confirm the uptime",
    "uptime_by_clocks": "T4: the clocks confirm time that the timer has not counted",
    "uptime_by_slowest": "T4: only the slowest clock has to confirm it",
    "new_log_confirms_all": "T4: a new log's clock has confirmed all of the uptime so far",
    "closed_by_own_clock": "K4: a replica goes by its own clock, and not by the home's segments",
    "home_reopens": "K4: a home whose clock falls opens keys again",
    "close_unsent": "K4: a segment closes keys whose writes are in a later segment",
    "new_log_is_open": "K4: a new log does not inherit what was closed for it",
}
REPORT_EVERY, RETIRE_AFTER, GRACE = 10, 60, 20
REMEMBER, MARGIN, MAX_UNCONFIRMED, MAX_AHEAD_OF_STORE = 300, 30, 120, 3
FAST_PATH, MAX_DISAGREEMENT = 3, 15
ERRORS = [sign * seconds for sign in (1, -1) for seconds in (4, 30, 600, 3 * 10**8)]


class Broken(Exception):
    pass


class Run(random.Random):
    """The choices of one history, its switch and its trace."""

    switch, trace = "design", False

    def chance(self, probability: float) -> bool:
        return self.random() < probability

    def say(self, *what: object) -> None:
        if self.trace:
            print(*what)


def check(holds: bool, otherwise: str) -> None:
    if not holds:
        raise Broken(otherwise)


class Set(NamedTuple):
    timestamp: float
    sent: float
    past: frozenset[float]  # A write is named by when it was sent.
    store_was_right: bool


def timestamp(run: Run, wall: float, store: float) -> float:
    """T2. The bounds are those of one answer that took up to 0.3 s."""
    low = (store - run.uniform(0, 0.3)) // 1
    return wall if low <= wall <= low + 1.3 or run.switch == "trust_wall_clock" else low


def winner(run: Run, writes: list[Set]) -> Set:
    """T1: joins `writes` one by one, as layers are joined."""
    values: list[Set] = []
    for write in writes:
        values = [
            it for it in values if it.sent not in write.past or run.switch == "rank_all_values"
        ]
        values = [max([*values, write])] if run.switch == "drop_losers" else [*values, write]
    return max(values)


def registers(run: Run) -> None:
    errors, store_error, now = [0, 0, 0], 0, 0.0
    writes: list[Set] = []
    known: list[frozenset[float]] = [frozenset()] * 3
    for _ in range(40):
        now += run.choice((0.1, 2, 3))
        machine = run.randrange(3)
        if run.chance(0.2):
            errors[machine] = run.choice([*ERRORS, 0, 0, 0, 0])
        if run.chance(0.2):
            store_error = 0 if store_error else run.choice(ERRORS)
        if run.chance(0.4):
            known[machine] |= run.choice(known)  # by a tide or a session token
        wall = now + errors[machine]
        stamp = timestamp(run, wall, now + store_error)
        takes_expire = abs(stamp - wall) < MAX_DISAGREEMENT or run.switch == "expire_by_store"
        if takes_expire and 0 in (store_error, errors[machine]):
            check(abs(stamp - now) < MAX_DISAGREEMENT, "one wrong clock has set a wrong deadline")
        if run.switch == "inherit_timestamps":
            stamp = max(
                [stamp] + [it.timestamp + 0.001 for it in writes if it.sent in known[machine]]
            )
        writes.append(Set(stamp, now, known[machine], not store_error))
        known[machine] |= {now}
        run.say(f"{now:.1f}: machine {machine} sets a value at {stamp:.1f}")

        won = winner(run, writes)
        unseen = [it for it in writes if not any(it.sent in other.past for other in writes)]
        check(won in unseen, "a write has lost to one that it has seen")
        check(won == max(unseen), "the winner depends on the order of the joins")
        if all(it.store_was_right for it in unseen):
            check(now - won.sent <= 1.3, "a write has lost to a much earlier one")


class Reading(NamedTuple):
    time: int
    uptime: int  # as much of the uptime as this clock has counted


@dataclass
class Clock:
    time: float
    rate: float = 1
    # The rest is for the clock of a replica.
    log: int | None = None
    silent_until: float = 0
    reported: float = 0


class Expiry:
    """T3 and T4. A takeover changes nothing, since a tide's header has all of this state."""

    def __init__(self, run: Run) -> None:
        self.run, self.now, self.worked = run, 10.0**9, 0.0
        self.store, self.gatherer, *self.replicas = self.clocks = [
            Clock(self.now) for _ in range(5)
        ]
        self.right = run.choice(self.clocks)
        first = Reading(int(self.now), 0)
        self.own = {"store": first, "gatherer": first}
        self.live: dict[int, Reading] = {}
        self.heard: dict[int, float] = {}  # the timer at each log's last reading
        self.unheard: set[int] = set()  # the logs without a segment
        self.ended: list[tuple[Reading, float]] = []
        self.timer, self.uptime, self.confirmed, self.slowest = 0.0, 0.0, 0.0, first
        self.receipts: list[tuple[float, float, float]] = []  # until, `now` and `worked`
        self.timer_was_right = True

    def after(self, last: Reading, time: float) -> Reading:
        counted = last.uptime + max(0, int(time) - last.time)
        limit = counted if self.run.switch == "uptime_by_clocks" else int(self.uptime)
        return Reading(int(time), min(counted, limit))

    def readings(self) -> list[Reading]:
        switch = self.run.switch
        own = [it for name, it in self.own.items() if switch != f"ignore_{name}"]
        live = [
            self.after(it, it.time + (self.timer - self.heard[log]) * (switch == "timer_adds"))
            for log, it in self.live.items()
            if log not in self.unheard or switch != "ignore_joins"
        ]
        return own if switch == "ignore_logs" else own + live + [it for it, _ in self.ended]

    def admit(self, replica: Clock) -> None:
        """A new log may be on the machine of any clock that is not ahead of it."""
        earlier = [it for it in self.readings() if it.time <= replica.time]
        if self.run.switch == "new_log_confirms_all":
            earlier = []
        whole = Reading(int(replica.time), int(self.uptime))
        log = replica.log = len(self.heard)
        self.live[log] = min((self.after(it, replica.time) for it in earlier), default=whole)
        self.heard[log], replica.reported = self.timer, self.now
        self.unheard.add(log)

    def retire(self, log: int) -> None:
        grace = {"forget_ended_logs": 0, "keep_ended_logs": 10**9}.get(self.run.switch, GRACE)
        self.ended.append((self.live.pop(log), self.timer + grace))

    def report(self, replica: Clock) -> None:
        if replica.log is None or replica.log not in self.live:
            self.admit(replica)
        elif self.now - replica.reported >= REPORT_EVERY:
            self.live[replica.log] = self.after(self.live[replica.log], replica.time)
            self.heard[replica.log], replica.reported = self.timer, self.now
            self.unheard.discard(replica.log)

    def cut(self) -> None:
        """T3 and T4, a second after the last tide."""
        switch, elapsed = self.run.switch, max(self.gatherer.rate, 1)
        self.timer, self.worked = self.timer + elapsed, self.worked + 1
        self.timer_was_right &= elapsed == 1
        limit = self.confirmed + MAX_UNCONFIRMED
        if switch != "uptime_by_timer":
            limit = min(limit, self.own["store"].uptime + MAX_AHEAD_OF_STORE)
        self.uptime = max(self.uptime, min(self.uptime + 0.99 * elapsed, limit))
        for log in [log for log in self.live if self.timer - self.heard[log] >= RETIRE_AFTER]:
            self.retire(log)
        for replica in self.replicas:
            if self.now >= replica.silent_until:
                self.report(replica)
        self.ended = [(it, until) for it, until in self.ended if self.timer < until]
        for name, clock in ("store", self.store), ("gatherer", self.gatherer):
            self.own[name] = self.after(self.own[name], clock.time)
        slowest = min(it.time for it in self.readings())
        self.slowest = self.after(
            self.slowest, max(slowest, self.slowest.time * (switch == "never_falls"))
        )
        others = {"uptime_by_timer": self.uptime, "uptime_by_slowest": self.slowest.uptime}
        counted = others.get(switch, min(it.uptime for it in self.readings()))
        self.confirmed = max(self.confirmed, min(counted, self.confirmed + 2 * elapsed))

    def wait(self, seconds: float) -> None:
        self.now += seconds
        for clock in self.clocks:
            clock.time += clock.rate * seconds

    def second(self) -> None:
        self.wait(1)
        self.cut()
        self.run.say(
            f"{self.worked}: off by {self.slowest.time - self.now}", self.confirmed, self.readings()
        )
        check(self.slowest.time <= self.now, "a row or a dated key has expired early")
        self.receipts.append((self.uptime + REMEMBER + MARGIN, self.now, self.worked))
        while self.receipts and self.receipts[0][0] <= self.confirmed:
            _, accepted, worked = self.receipts.pop(0)
            check(self.now - accepted >= REMEMBER, "a plain key was forgotten early")
            check(
                self.worked - worked >= REMEMBER or not self.timer_was_right,
                "an outage has used up a key",
            )

    def faults(self) -> None:
        run, wrong = self.run, [it for it in self.clocks if it is not self.right]
        if run.chance(0.01):
            rate = run.choice((0, 1, 1.1, 2, 2, 2))
            for clock in wrong if run.chance(0.7) else [run.choice(wrong)]:
                clock.rate = rate
        if run.chance(0.01):
            error = run.choice(ERRORS)
            for clock in wrong if run.chance(0.5) else [run.choice(wrong)]:
                clock.time = self.now + error
        replica = run.choice(self.replicas)
        if run.chance(0.05) and replica.silent_until <= replica.reported:
            # The right replica stays within the promise, even by a timer that runs twice as fast.
            restarts = run.chance(0.5)
            longest = 100 if replica is not self.right else 9 if restarts else 28
            replica.silent_until = self.now + run.randint(1, longest)
            if restarts and replica.log is not None and replica.log in self.live:
                self.retire(replica.log)
        if run.chance(0.002):
            self.wait(1000)

    def set_all(self, error: float, seconds: int) -> None:
        for clock in self.clocks:
            clock.time, clock.rate = self.now + error, 1
        for _ in range(seconds):
            self.wait(1)
            self.cut()

    def history(self) -> None:
        # Even if all clocks were ahead once, nothing more expires early after they are corrected.
        self.set_all(self.run.choice((0, 600)), 2 * REPORT_EVERY)
        self.set_all(0, REPORT_EVERY)
        for _ in range(600):
            self.faults()
            self.second()
        self.set_all(0, 0)
        healed = self.now
        for _ in range(REMEMBER + MARGIN + MAX_UNCONFIRMED + RETIRE_AFTER + GRACE):
            self.second()
        check(
            self.now - self.slowest.time <= REPORT_EVERY, "rows stay although all clocks are right"
        )
        check(self.receipts[0][1] > healed, "plain keys stay although all clocks are right")


@dataclass
class Home:
    open_from: int
    error: int = 0
    unsent: list[int] = field(default_factory=list)  # A key is its home and its BORN.
    taken: set[int] = field(default_factory=set)
    segments: list[tuple[list[int], int]] = field(default_factory=list)


class Homes:
    """K4. A proposal counts at once, unless there is a receipt."""

    def __init__(self, run: Run) -> None:
        self.run, self.now = run, 1000
        self.homes = [Home(0), Home(0)]
        self.gathered = [0, 0]  # `open_from` of each log in the header
        self.future_logs_open_from = 0
        self.receipts: set[tuple[int, int]] = set()

    def close(self, home: Home) -> None:
        by_clock = self.now + home.error - FAST_PATH + 1
        home.open_from = (
            by_clock if self.run.switch == "home_reopens" else max(home.open_from, by_clock)
        )
        home.taken = {born for born in home.taken if born >= home.open_from}

    def attempt(self, replica: Home, log: int, born: int) -> None:
        is_admitted = log < len(self.homes)
        if is_admitted and replica is self.homes[log] and born >= replica.open_from:
            if born not in replica.taken:
                replica.taken.add(born)
                replica.unsent.append(born)
            return
        if not is_admitted:
            self.future_logs_open_from = max(
                self.future_logs_open_from, replica.open_from + FAST_PATH
            )
        open_from = self.gathered[log] if is_admitted else self.future_logs_open_from
        if born < (replica.open_from if self.run.switch == "closed_by_own_clock" else open_from):
            self.receipts.add((log, born))

    def push(self, home: Home) -> None:
        fits = self.run.randint(0, 3)
        writes, home.unsent = home.unsent[:fits], home.unsent[fits:]
        later = [] if self.run.switch == "close_unsent" else home.unsent
        home.segments.append((writes, min([home.open_from, *later])))

    def gather(self, log: int) -> None:
        writes, open_from = self.homes[log].segments.pop(0)
        self.gathered[log] = max(self.gathered[log], open_from)
        for born in writes:
            check((log, born) not in self.receipts, "a dated key has counted twice")
            self.receipts.add((log, born))

    def history(self) -> None:
        run = self.run
        for _ in range(400):
            self.now += run.chance(0.1)
            log = run.randrange(len(self.homes))
            replica = self.homes[log]
            if run.chance(0.03):
                replica.error = run.choice((-30, -4, 0, 0, 4))
            self.close(replica)
            key = run.randrange(len(self.homes) + 1), self.now - run.randrange(6)
            run.say(
                f"{self.now}: log {log}, which is open from {replica.open_from}, gets the key {key}"
            )
            self.attempt(replica, *key)
            if run.chance(0.3):
                self.push(replica)
            if replica.segments and run.chance(0.5):
                self.gather(log)
            if run.chance(0.01):
                self.gathered.append(self.future_logs_open_from * (run.switch != "new_log_is_open"))
                self.homes.append(Home(self.gathered[-1], run.choice((-30, 0))))


def play(switch: str, seed: int, trace: bool = False) -> None:
    run = Run(seed)
    run.switch, run.trace = switch, trace
    worlds: dict[str, Callable[[], None]] = {
        "T1 T2": lambda: registers(run),
        "T3 T4": lambda: Expiry(run).history(),
        "K4": lambda: Homes(run).history(),
    }
    for rules, history in worlds.items():
        if switch == "design" or MUST_FAIL[switch][:2] in rules:
            history()


def explore(switch: str, runs: int) -> str:
    for seed in range(runs):
        try:
            play(switch, seed)
        except Broken as why:
            return f"FAILS at seed {seed}: {why}"
    return f"passes: {runs} histories"


def main() -> None:
    if len(sys.argv) == 3:
        play(sys.argv[1], int(sys.argv[2]), trace=True)
        return
    runs, unexpected = int(sys.argv[1]) if sys.argv[1:] else 200, 0
    for switch in ("design", *MUST_FAIL):
        result = explore(switch, runs if switch == "design" else max(runs, 500))
        is_wrong = result.startswith("FAILS") != (switch in MUST_FAIL)
        unexpected += is_wrong
        print(f"{switch:22} {result}{'   <-- UNEXPECTED' * is_wrong}", flush=True)
    sys.exit(unexpected > 0)


if __name__ == "__main__":
    main()
