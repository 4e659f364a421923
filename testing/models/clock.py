#!/usr/bin/env python3
"""The database's clock and the stamps of writes, under random schedules. See journal/clock.md.

    python3 clock.py [RUNS]          the design, then every switch
    python3 clock.py SWITCH SEED     one history, with its trace

Four machines ask the store for tides. Requests are late on either leg, timers drift, processes
freeze and restart, alone or all together, and any of them may gather. Each history has one of three
kinds of fault: any wall clocks are wrong (also all of them), or the store's is, or both are. Then
comes a liveness phase, in which the store and one machine are right. Times are in ms. Tides are
taken as protocol.py shows them to be, and once.py has what keyed writes do with their clock.
"""

import random
import sys
from collections import Counter
from collections import namedtuple as nt

# Switches are off because they change the design. They gain nothing that was measured: name one on
# the command line to see why its rule is needed. See journal/planted-bugs.md.
MUST_FAIL = {
    "latest_from_answer": "the upper bound runs from the answer, not from the request",
    "last_answer_only": "each answer replaces the bounds",
    "never_replace": "an answer that contradicts the bounds is ignored",
    "store_alone": "the clock steps to the store's time",
    "walls_alone": "it steps to the machines' time",
    "by_upper_bound": "it takes the store's upper bound",
    "own_wall_only": "the gatherer ignores the wall clocks in segments",
    "may_fall": "a tide's clock is just the lesser of the two",
    "stands_still": "the clock does not run between steps",
    "full_rate": "it runs at the timer's full rate",
    "any_wall": "a replica stamps by its wall clock, whatever the store says",
    "clamp_wall": "a wall clock that is ahead is lowered to the limit",
    "no_margin": "the limit is the upper bound itself",
    "no_floor": "a stamp may be below the last tide's clock",
    "keep_estimate": "a replica's estimate of that clock never falls",
    "reap_by_tide": "the reaper goes by the tide's clock alone",
    "majority": "OTHER: the clock steps to the median of the machines",
    "stamp_by_store": "OTHER: a replica takes the store's time if its wall clock disagrees",
}
Running = nt("Running", "ms at rate")
EPOCH, STEP, FAULT_PHASE, CALM, SLOW, MARGIN = 10**12, 100, 90_000, 30_000, 0.99, 1000
ERRORS = [sign * ms for sign in (1, -1) for ms in (4_000, 30_000, 600_000, 3 * 10**11)]


class Broken(Exception):
    pass


class Process:
    """One life of one machine. `timer` is its monotonic clock."""

    def __init__(s, w, machine, thaw):
        s.w, s.machine, s.thaw, s.rate = w, machine, thaw, w.r.uniform(0.995, 1.005)
        s.earliest = s.latest = s.tide = s.estimate = s.clock = None
        s.flying, s.quick_at, s.store_was_right = (
            [],
            -(10**9),
            True,
        )  # the last two: for the checks only

    timer = property(lambda s: s.w.now * s.rate)
    wall = property(lambda s: EPOCH + s.w.now + s.w.errors[s.machine] + s.w.noise[s.machine])

    def read(s, c):
        return c.ms + (s.timer - c.at) * c.rate

    def run_from(s, ms):
        return Running(ms, s.timer, {"full_rate": 1, "stands_still": 0}.get(s.w.sw, SLOW))

    def advance(s, c, ms):
        return c if c and s.read(c) >= ms else s.run_from(ms)

    def observe(s, sent, date):  # rule 1
        earliest = Running(date, s.timer, SLOW)
        latest = Running(date + 1000, s.timer if s.w.sw == "latest_from_answer" else sent, 1 / SLOW)
        if s.earliest and s.w.sw != "last_answer_only":
            if s.read(s.earliest) <= s.read(latest) and date <= s.read(s.latest):
                earliest, latest = (
                    max(earliest, s.earliest, key=s.read),
                    min(latest, s.latest, key=s.read),
                )
            elif s.w.sw == "never_replace":
                return
        s.earliest, s.latest = earliest, latest

    def apply(s, n):
        if s.tide is not None and n <= s.tide:
            return
        s.tide, clock = n, s.w.tides[n]
        s.estimate = (
            s.advance(s.estimate, clock) if s.w.sw == "keep_estimate" else s.run_from(clock)
        )
        s.clock = s.advance(s.clock, clock)

    def cut(s, reports):  # rule 2
        sw, store = s.w.sw, s.read(s.latest if s.w.sw == "by_upper_bound" else s.earliest)
        machine = s.wall if sw == "own_wall_only" else max([s.wall, *reports])
        median = sorted(p.wall for p in s.w.processes)[1]
        to = {"store_alone": store, "walls_alone": machine, "majority": median}.get(
            sw, min(store, machine)
        )
        s.clock = s.run_from(to) if sw == "may_fall" else s.advance(s.clock, to)
        return s.read(s.clock)

    def stamp(s):  # rule 3, before the hybrid clock lifts it above all that the replica has seen
        sw, limit = s.w.sw, s.read(s.latest) + MARGIN * (s.w.sw != "no_margin")
        if sw == "stamp_by_store" and not s.read(s.earliest) - MARGIN <= s.wall <= limit:
            return s.read(s.earliest)
        wall = s.wall if s.wall <= limit or sw == "any_wall" else limit if sw == "clamp_wall" else 0
        return wall if sw == "no_floor" and wall else max(wall, s.read(s.estimate))

    def due_by(s):  # rule 4
        clock = s.w.tides[s.tide]
        return clock if s.w.sw == "reap_by_tide" else min(clock, s.read(s.earliest))


class World:
    def __init__(s, seed, switch, trace=False):
        s.r, s.sw, s.trace, s.now, s.tally = random.Random(seed), switch, trace, 0, Counter()
        s.wrong = s.r.choice(("walls", "store", "both"))
        s.errors, s.store_error = [0] * 4, 0
        s.noise, s.store_noise = [s.r.randint(-20, 20) for _ in range(4)], s.r.choice((0, -400))
        s.tides, s.reports, s.gatherer = [0], [], 0  # a tide is just its clock
        s.processes = [Process(s, i, 0) for i in range(4)]

    true = property(lambda s: EPOCH + s.now)

    def chance(s, p):
        return s.now < FAULT_PHASE and s.r.random() < p

    def say(s, *what):
        s.trace and print(f"{s.now:6}", *what)

    def delay(s):
        return s.r.choice((2_000, 8_000)) if s.chance(0.03) else s.r.choice((0, 100, 200))

    def check(s, ok, why):
        if not ok:
            raise Broken(why)

    def faults(s):
        i, error = s.r.randrange(4), s.r.choice(ERRORS + [0] * 4)
        before = s.errors[:], s.store_error
        if s.wrong != "store" and s.chance(0.01):
            s.errors[i] = error
        if s.wrong != "store" and s.chance(0.003):
            s.errors = [error] * 4
        if s.wrong != "walls" and s.chance(0.005):
            s.store_error = error
        if s.now == FAULT_PHASE:
            s.errors[i], s.store_error = 0, 0
        if before != (s.errors, s.store_error):
            s.say("walls are off by", s.errors, "and the store by", s.store_error)
        if s.chance(0.005):
            s.processes[i].thaw = s.now + s.r.choice((1_000, 10_000))
        if s.chance(0.005):
            s.processes[i] = Process(s, i, s.now + 1_000)
        if s.chance(0.001):
            s.processes = [Process(s, i, s.now + 10_000) for i in range(4)]
        if s.chance(0.01):
            s.gatherer = i

    def exchange(s, p):
        """Each request is [sent by the timer, sent, lands, returns, what the store answered]."""
        for q in p.flying:
            if not q[4] and s.now >= q[2]:
                date = (s.true + s.store_error + s.store_noise) // 1000 * 1000
                q[4] = date, len(s.tides) - 1, not s.store_error
        if s.now < p.thaw:
            return
        for q in [q for q in p.flying if q[4] and s.now >= q[3]]:
            p.flying.remove(q)
            p.observe(q[0], q[4][0])
            p.apply(q[4][1])
            p.store_was_right = q[4][2]
            if s.now - q[1] <= 500:
                p.quick_at = s.now
        lands = s.now + s.delay()
        if s.r.random() < 0.5:
            p.flying.append([p.timer, s.now, lands, lands + s.delay(), None])

    def gather(s, p):
        p.apply(len(s.tides) - 1)
        tide, s.reports = p.cut(s.reports), []
        s.say("tide", len(s.tides), "by", p.machine, "is off by", round(tide - s.true))
        s.check(tide >= s.tides[-1], "the clock fell, so a key could count twice")
        s.check(s.wrong == "both" or tide <= s.true + 20, "the clock is ahead")
        s.tides.append(tide)
        p.apply(len(s.tides) - 1)

    def write(s, p):
        stamp, error = p.stamp(), s.errors[p.machine]
        s.reports.append(p.wall)
        s.tally["stamps"] += 1
        if s.wrong == "store":
            s.check(stamp <= s.true + 20, "the store alone carried a stamp ahead")
        if s.wrong != "walls":
            return
        s.check(error or stamp >= p.wall, "a correct wall clock was given up")
        s.check(error < 600_000 or stamp <= s.true + 20, "a wrong wall clock carried a stamp ahead")
        s.check(
            s.now - p.quick_at > 10_000 or stamp <= s.true + 3_000,
            "a slow answer let a wrong clock pass",
        )

    def reap(s, p):
        early = p.due_by() - s.true
        s.check(early <= 20 or s.wrong == "both", "a row was deleted early")
        s.check(early <= 30_000 or not p.store_was_right, "rows are deleted early for good")

    def run(s):
        for s.now in range(0, FAULT_PHASE + CALM, STEP):
            s.faults()
            for p in s.processes:
                s.exchange(p)
                if s.now < p.thaw or p.tide is None:
                    continue
                if p.machine == s.gatherer:
                    s.gather(p)
                if s.r.random() < 0.2:
                    s.write(p)
                    s.reap(p)
            if s.now == FAULT_PHASE + CALM - 5_000:
                before = s.tides[-1]
        clock, stamps = s.tides[-1], [p.stamp() for p in s.processes]
        s.check(clock - before > 4_000, "the clock stands still, so a resent write waits for ever")
        s.check(clock > s.true - 1_500, "the clock stays behind")
        s.check(max(stamps) - min(stamps) < 2_500, "the replicas do not agree on the time")
        s.tally["ahead for good"] += clock > s.true + 20


def explore(switch, seeds):
    tally = Counter()
    for seed in seeds:
        w = World(seed, switch)
        try:
            w.run()
        except Broken as e:
            return f"FAILS at seed {seed}: {e}"
        tally += w.tally
    return f"passes: {len(seeds)} histories, " + ", ".join(
        f"{n} {k}" for k, n in sorted(tally.items())
    )


if __name__ == "__main__":
    if len(sys.argv) == 3:
        World(int(sys.argv[2]), sys.argv[1], trace=True).run()
        sys.exit()
    runs, bad = int(sys.argv[1]) if sys.argv[1:] else 500, 0
    for sw in ("design", *MUST_FAIL):
        result = explore(sw, range(runs if sw == "design" else max(runs, 500)))
        wrong = result.startswith("FAILS") != (sw in MUST_FAIL)
        bad += wrong
        print(f"{sw:20} {result}{'   <-- UNEXPECTED' * wrong}", flush=True)
    sys.exit(bad > 0)
