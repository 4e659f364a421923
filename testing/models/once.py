#!/usr/bin/env python3
"""Keyed writes and expiry, under random schedules. Uses the layers and the oracle of data.py.

    python3 once.py [RUNS]          the design, then every switch
    python3 once.py SWITCH SEED     one history, with its trace

A client sends copies of one write to any replicas, at any times, also long after it has its answer.
Replicas lag, freeze and are sealed; a sealed one goes on serving for a while. Gatherers change and
forget. Several reapers run. One clock is wild, or all are. Then comes a liveness phase, in which
every key must get an answer, every due row must go, and every receipt. Logs and tides are taken as
protocol.py shows them to be, and so is the drain behind a strong read. A row is two cells of
data.py: its data and its deadline. `remember` changes now and then.

A plain key has no `born`. Its promise is checked by USES, of which the database knows nothing: a
copy that arrives `remember` or more after the key's last use counted begins the next use, and gets
a new id. No use may count twice. Backups, checksums, files and filters are not modelled.
"""

import random
import sys
from collections import Counter
from collections import namedtuple as nt
from multiprocessing import Pool

from data import EMPTY, Broken, Layer, Op, fold, join, join_row, oracle, value

# Switches are off because they change the design. They gain nothing that was measured: name one on
# the command line to see why its rule is needed. See journal/planted-bugs.md.
MUST_FAIL = {
    "clock_goes_back": "a tide's clock may be less than the last",
    "clock_of_gatherer": "a tide's clock is its gatherer's wall clock",
    "clock_is_highest": "a tide's clock is the highest timestamp",
    "no_ruling": "the gatherer takes every proposal",
    "same_tide": "the gatherer does not compare proposals within a tide",
    "trust_short_memory": "a proposal older than the remembered tides is taken",
    "trust_new_term": "a proposal older than the gatherer's term is taken",
    "show_proposals": "a replica shows its saved proposals",
    "answer_when_saved": "a proposal is answered before a tide has ruled",
    "position_in_own_log": "a proposal is reported under its replica's log, not log 0",
    "if_exists_trusts": "if_exists counts undecided proposals",
    "no_receipt_check": "a replica proposes without looking for a receipt",
    "look_then_stamp": "the receipt is looked for, and `seen` taken later",
    "no_refusal_receipt": "a failed if_exists leaves no receipt",
    "no_age_limit": "an over-age key is taken",
    "age_by_wall": "a key's age is judged by the replica's wall clock",
    "drop_by_now": "receipts are dropped by the current clock, not that of the merge's input",
    "home_forgets": "the home does not check its own log",
    "home_for_ever": "the home takes the fast path at any age",
    "young_by_wall": 'the home judges "young" by its wall clock',
    "no_fence": "a copy away from home does not wait",
    "fence_by_clock": "it waits for the clock, but not for the home's floor",
    "fence_at_once": "it waits for the home's floor, but not for the clock",
    "unlisted_is_retired": "a home that is not admitted yet is taken for retired",
    "reap_at_once": "the reaper does not wait for the tidemark",
    "reap_by_new_clock": "having waited, it judges by the newest clock",
    "reap_then_stamp": "it reads the row, and takes `seen` later",
    "reap_plain_delete": "its delete is an ordinary write",
    # Plain keys, and changing `remember`.
    "plain_by_clock": "plain receipts age by the clock, which can step, and not by the uptime",
    "outage_counts": "the uptime includes a long gap between two tides",
    "until_from_seen": "`until` counts from the proposal's `seen`, not from the accepting tide",
    "no_margin": "a receipt does not outlast `remember` by the longest wait",
    "waits_for_ever": "a copy may be proposed however long ago it arrived",
    "answers_for_ever": "a proposal may be answered however long ago it arrived",
    "expired_answers": "an expired receipt answers until a merge drops it",
    "old_receipt_wins": "a new receipt does not replace an expired one",
    "plain_drop_by_now": "a merge drops plain receipts by the current uptime, not its input's",
    "plain_never_dropped": "merges look only at a receipt's key",
    "horizon_falls": "dated keys are judged by the clock less the current `remember`",
    "promise_by_sending": "PROMISE: it is enough that a copy was SENT in time",
    # Who has seen a proposal.
    "seen_in_own_log": "later writes of its log have seen a proposal, and if_exists waits for it",
    "only_deletes_move": "a proposal's deletes are in log 0, but its adds are not",
    "only_adds_move": "a proposal's adds are in log 0, but its deletes are not",
    "sees_only_tides": "a proposal has not seen the ordinary writes before it in its log",
    "keeps_removed_add": "a proposal keeps an add that it removes itself",
    # Which copy was first.
    "first_unless_dropped": "a proposal was first unless a tide lists it as dropped",
    "receipt_names_log": "a receipt names only the log of the copy that counted",
    "home_repeats_first": "a copy that finds its key in the home's own log is first too",
    # A row that is not visible yet.
    "miss_unconfirmed": "a keyed if_exists records a missing row without a drain",
    # Other designs. These are judged only by what a client can observe.
    "first_gathered_wins": "OTHER: all copies show; a gatherer that never forgets keeps the first",
    "slow_retry": "OTHER: the same, but only the home's copy is shown early",
    "hide_at_read": "OTHER: no reaper; reads hide a row whose deadline the tide's clock has passed",
    "drop_in_merge": "OTHER: the same, and a bottom merge drops it once the tidemark passes too",
}
MUST_PASS = {
    "no_homes": "every keyed write is a proposal: the first stage to build",
    "only_plain": "every key is plain",
}
OBSERVABLE = ("counted twice", "came back", "lost to a write that it had seen")
OTHER = {
    "first_gathered_wins": OBSERVABLE,
    "slow_retry": OBSERVABLE,
    "hide_at_read": OBSERVABLE,
    "drop_in_merge": ("read differs from its vector",),
}
JUDGED_BY = {
    **OTHER,
    **dict.fromkeys(
        ("first_unless_dropped", "receipt_names_log", "home_repeats_first"),
        ("two copies were told that they were first",),
    ),
    **dict.fromkeys(
        (
            "old_receipt_wins",
            "waits_for_ever",
            "no_margin",
            "horizon_falls",
            "promise_by_sending",
            "until_from_seen",
            "outage_counts",
            "plain_by_clock",
        ),
        ("took effect twice",),
    ),
}

Key, Request = nt("Key", "id born home"), nt("Request", "key ops if_exists token known after")
Header = nt("Header", "clock high logs next_log mark uptime horizon")  # logs: id -> (seq, floor)
Receipt = nt("Receipt", "outcome dot until id")  # `id` is for the checks only
Answer = nt("Answer", "outcome token first id", defaults=(False, None))
Vector = nt("Vector", "tide plus")
FAULT_PHASE, NOTHING = 400, value(EMPTY)


def row_of(op):
    return op.row if type(op.row) is Key else op.row[0]  # a receipt is a row too


def layer_of(ops, tide):
    """As in data.py, but each operation has its origin: the log whose later writes have seen it."""
    rows = {}
    for o, origin in ops:
        g = o.log, o.seen
        one = EMPTY._replace(
            **{
                "delete": dict(tomb=(tide, origin, 0)),
                "incr": dict(cnt={g: o.arg}),
                "set": dict(reg={g: (o.ts, o.seq[0], o.arg)}),
                "unset": dict(reg={g: (o.ts, o.seq[0], None)}),
                "add": dict(adds={(o.arg, origin, g): tide}),
                "remove": dict(rems={(o.arg, g)}),
            }[o.kind]
        )
        rows[o.row] = join_row(rows.get(o.row, EMPTY), one, tide - 1)
    return Layer(tide - 1, tide, rows)


class Obj:
    def __init__(s, **kw):
        s.__dict__.update(kw)


class World:
    def __init__(s, seed, switch, trace=False):
        s.r, s.sw, s.trace, s.now, s.ids, s.tally = (
            random.Random(seed),
            switch,
            trace,
            0,
            0,
            Counter(),
        )
        pick = s.r.choice
        s.young, s.window, s.memory = pick((8, 30)), pick((40, 100, 1000)), pick((2, 5, 64))
        if switch in OTHER:
            s.window = 1000  # give the other designs a perfect memory
        s.max_wait, s.max_gap = pick((25, 50)), pick((5, 20))
        if switch == "plain_by_clock":
            s.max_gap = 10**9  # judge it by real time alone
        s.kinds = pick(
            (
                "incr",
                "set",
                "delete incr",
                "delete set unset",
                "add remove",
                "incr expire",
                "delete incr expire",
                "delete incr set unset add remove expire",
            )
        ).split()
        s.rows, s.sane = "ab"[: s.r.randint(1, 2)], s.r.random() < 0.7
        s.skews = [
            pick((-300, 0, 300)) if i == 0 or not s.sane else pick((-2, 0, 2)) for i in range(3)
        ]
        s.heads, s.tides = [Header(0, 0, {}, 1, 0, 0, 0)], [Layer(0, 0, {})]
        s.runs, s.logs, s.tasks = [s.tides[0]], {}, []
        s.term, s.gatherer, s.touched = 0, 0, {}  # the gatherer's memory: row -> its last tide
        s.counted, s.requests, s.answers, s.reads, s.upto = (
            {},
            {},
            {},
            [],
            [[]],
        )  # for the checks only
        s.uses, s.firsts, s.answered, s.dropped, s.cut_at, s.ran = {}, {}, set(), set(), 0, 0
        s.replicas = [s.start(i) for i in range(3)]
        s.tasks += [s.session() for _ in range(4)]
        if "expire" in s.kinds and s.sw not in ("hide_at_read", "drop_in_merge"):
            s.tasks += [s.reaper(), s.reaper()]

    faults_on = property(lambda s: s.now < FAULT_PHASE)

    def chance(s, p):
        return s.faults_on and s.r.random() < p

    def wall(s, machine):
        return 1000 + s.now + s.skews[machine]

    def say(s, *what):
        s.trace and print(f"{s.now:4}", *what)

    def new_id(s):
        s.ids += 1
        return s.ids

    def running(s):
        return s.ran + min(s.now - s.cut_at, s.max_gap)  # real time, less the outages

    def uptime(s, h):
        return h.clock if s.sw == "plain_by_clock" else h.uptime

    def check(s, ok, why):
        if not ok and why in JUDGED_BY.get(s.sw, (why,)):
            raise Broken(why)

    # ---- logs, tides and the snapshot
    def start(s, machine):
        p = Obj(
            machine=machine,
            log=len(s.logs) + 1,
            copies=[],
            stored=0,
            saved=0,
            floor=0,
            sealed=False,
            thaw=0,
            ts=0,
            cache=fold(s.runs),
        )
        s.logs[p.log] = p
        return p

    def head(s, p):
        return s.heads[p.cache.hi]

    def retired(s, h, log):
        return log < h.next_log and log not in h.logs

    def covers(s, h, log, seq):
        return s.retired(h, log) or seq <= h.logs.get(log, (0,))[0]

    def pull(s, p):
        if p.cache.hi + 1 < len(s.tides):
            p.cache = join(p.cache, s.tides[p.cache.hi + 1])

    def reload(s, p):  # a cold read sees the snapshot, less the receipts that it has dropped
        p.cache = fold(s.runs + s.tides[s.runs[-1].hi + 1 : p.cache.hi + 1])
        for key in s.uses:
            s.receipt(p, key)  # only to check what a copy would be told now

    def push(s, p):
        if p.sealed or p.log not in s.head(p).logs:
            return
        p.stored = s.r.randint(p.stored, len(p.copies)) if s.chance(0.3) else len(p.copies)
        if not s.chance(0.3):
            p.saved = p.stored
        p.floor = p.copies[p.stored].seen if p.copies[p.stored :] else p.cache.hi

    def ops(s, c):
        """A proposal has seen its log like any write, but others see it only as part of log 0."""
        stays = {
            "seen_in_own_log": ("add", "delete"),
            "only_deletes_move": ("add",),
            "only_adds_move": ("delete",),
        }

        def origin(kind):
            return 0 if c.guard and kind not in stays.get(s.sw, ()) else c.log

        log, dot = -1 if c.guard and s.sw == "sees_only_tides" else c.log, (c.log, c.seq)
        out = [
            (Op(log, dot, c.seen, c.ts, cell, kind, arg, None), origin(kind))
            for i, (cell, kind, arg) in enumerate(c.ops)
            if not (
                c.guard
                and kind == "add"
                and (cell, "remove", arg) in c.ops[i:]
                and s.sw != "keeps_removed_add"
            )
        ]
        ts = -c.ts if s.sw == "old_receipt_wins" else c.ts
        return out + [(Op(log, dot, c.seen, ts, c.key, "set", s.receipt_of(c), None), 0)] * bool(
            c.key
        )

    def receipt_of(s, c):
        return Receipt(c.outcome, (c.log, c.seq) if c.guard else None, c.until, c.id)

    def rule(s, c, n, in_this_tide):
        """Does copy c count? A proposal does only if its guard is surely untouched since `seen`."""
        if s.sw in ("first_gathered_wins", "slow_retry") and c.key:
            return c.id not in s.counted
        if not c.guard or s.sw == "no_ruling":
            return True
        if c.guard in in_this_tide and s.sw != "same_tide":
            return False
        if c.seen < s.term and s.sw != "trust_new_term":
            return False
        if c.seen < n - 1 - s.memory and s.sw != "trust_short_memory":
            return False
        return s.touched.get(c.guard, 0) <= c.seen

    def gather(s):
        n, last, ops, taken = len(s.tides), s.heads[-1], [], []
        gap = s.now - s.cut_at if s.sw == "outage_counts" else min(s.now - s.cut_at, s.max_gap)
        if s.chance(0.06):
            s.term, s.gatherer, s.touched, gap = n - 1, s.r.randrange(3), {}, 0
        s.ran, s.cut_at, uptime = s.running(), s.now, last.uptime + gap
        clock = (
            s.wall(s.gatherer) if s.sw == "clock_of_gatherer" else sorted(map(s.wall, range(3)))[1]
        )
        if s.sw != "clock_goes_back":
            clock = max(clock, last.clock)
        logs = dict(last.logs)
        for log in s.r.sample(sorted(logs), len(logs)):
            p, seq = s.logs[log], logs[log][0]
            if s.chance(0.3):
                continue
            for c in p.copies[seq : p.stored]:
                if not s.rule(c, n, {row_of(o) for o, _ in ops}):
                    s.tally["dropped"] += 1
                    s.dropped.add(c)
                    continue
                if c.key and c.key.born is None:
                    start = {
                        "plain_by_clock": clock,
                        "until_from_seen": s.heads[c.seen].uptime,
                    }.get(s.sw, uptime)
                    c.until = start + s.window + s.max_wait * (s.sw != "no_margin")
                    c.promised = s.ran + s.window
                c.position = (0, n) if c.guard and s.sw != "position_in_own_log" else (log, c.seq)
                s.count(c, taken)
                ops += s.ops(c)
                taken.append(c)
            logs[log] = p.stored, max(p.floor, logs[log][1])
            if p.sealed:
                del logs[log]
        logs.update({log: (0, n) for log in range(last.next_log, len(s.logs) + 1)})
        high = max([last.high] + [c.ts for c in taken])
        if s.sw == "clock_is_highest":
            clock = max(high, 1000 + s.now, last.clock)
        horizon = max(clock - s.window, 0 if s.sw == "horizon_falls" else last.horizon)
        mark = min((f for _, f in logs.values()), default=n)
        s.heads.append(Header(clock, high, logs, len(s.logs) + 1, mark, uptime, horizon))
        s.tides.append(layer_of(ops, n))
        s.upto.append(s.upto[-1] + taken)
        s.touched = {
            k: t
            for k, t in {**s.touched, **{row_of(o): n for o, _ in ops}}.items()
            if t > n - s.memory
        }
        s.say("tide", n, s.heads[n], "counts", [(c.id, c.log, c.seq) for c in taken])

    def compact(s, everything=False):
        runs = s.runs + s.tides[s.runs[-1].hi + 1 :]
        i = 0 if everything else s.r.randrange(min(len(s.runs) + 1, len(runs)))
        j = len(runs) if everything else s.r.randint(i + 1, len(runs))
        run = fold(runs[i:j])
        h, rows = s.heads[-1 if s.sw == "drop_by_now" else run.hi], {}
        mark = s.heads[run.hi].mark
        for k, r in run.rows.items():
            if type(k) is Key and k.born is not None and k.born <= h.horizon:
                continue
            if (
                type(k) is Key
                and k.born is None
                and s.sw != "plain_never_dropped"
                and value(r)[0].until
                <= s.uptime(s.heads[-1 if s.sw == "plain_drop_by_now" else run.hi])
            ):
                continue
            if (
                s.sw == "drop_in_merge"
                and not i
                and type(k) is not Key
                and s.due(run, k[0], s.heads[mark].clock)
            ):
                continue
            rows[k] = r._replace(tomb=None) if not i and r.tomb and r.tomb[0] <= mark else r
        s.runs[i:j] = [run._replace(rows=rows)]

    # ---- a replica
    def uncovered(s, p):
        return [c for c in p.copies if not s.covers(s.head(p), c.log, c.seq)]

    def cell(s, layer, k):
        return value(layer.rows.get(k, EMPTY))

    def row(s, layer, row):
        return s.cell(layer, (row, "data")), s.cell(layer, (row, "deadline"))

    def due(s, layer, row, clock):
        return (d := s.row(layer, row)[1][0]) is not None and d <= clock and d

    def on_top(s, p, own):
        if s.sw in ("first_gathered_wins", "slow_retry", "show_proposals"):  # show one copy at most
            own = [
                c
                for i, c in enumerate(own)
                if not c.key or (c.key not in p.cache.rows and all(x.key != c.key for x in own[:i]))
            ]
        return join(p.cache, layer_of([o for c in own for o in s.ops(c)], p.cache.hi + 1))

    def reached(s, p, token):
        return p.cache.hi >= token.tide and (
            not token.plus
            or s.covers(s.head(p), *token.plus)
            or (token.plus[0] == p.log and token.plus[1] <= p.saved)
        )

    def stamp(s, p, id, ops, key=None, outcome=None, guard=None, **ghost):
        p.ts = max(p.ts + 1, s.head(p).high + 1, s.wall(p.machine))
        c = Obj(
            id=id,
            log=p.log,
            seq=len(p.copies) + 1,
            seen=p.cache.hi,
            ts=p.ts,
            ops=ops,
            key=key,
            outcome=outcome,
            guard=guard,
            until=None,
            **{"purges": None, "if_exists": False, **ghost},
        )
        p.copies.append(c)
        s.say(
            f"log {c.log} seq {c.seq} seen {c.seen}",
            "proposes" if guard else "stamps",
            id,
            key,
            outcome,
            ops,
        )
        return c

    def receipt(s, p, key):
        """The key's receipt at p's tide. An expired one is no receipt, even if still stored."""

        def live(r):
            return (
                r
                if r
                and (r.until is None or s.uptime(s.head(p)) < r.until or s.sw == "expired_answers")
                else None
            )

        got = live(s.cell(p.cache, key)[0])
        if key.born is None:
            want = live(
                next((s.receipt_of(c) for c in reversed(s.upto[p.cache.hi]) if c.key == key), None)
            )
            s.check(got == want, "an answer depends on compaction")
        return got

    def pause(s):  # one request is held up, anywhere between two steps
        for _ in range(s.r.choice((5, 20, 45)) if s.chance(0.08) else 0):
            yield

    def serve(s, p, q):
        """One copy of a request, at one replica. Returns an Answer, or None for "send it again"."""
        key, fence, looked, drain, arrived = q.key, None, False, None, s.uptime(s.head(p))
        plain = key and key.born is None

        def clock(by_wall):
            return s.wall(p.machine) if s.sw == by_wall else s.head(p).clock

        def horizon():
            return s.wall(p.machine) - s.window if s.sw == "age_by_wall" else s.head(p).horizon

        def too_old():
            return not plain and key.born <= horizon() and s.sw != "no_age_limit"

        def waited(unless):
            return plain and s.uptime(s.head(p)) >= arrived + s.max_wait and s.sw != unless

        def answer(r, first):
            return Answer(r.outcome, Vector(p.cache.hi, None), first, r.id)

        if plain:
            yield from s.pause()
        while True:  # each pass is atomic
            h, own = s.head(p), s.uncovered(p)
            if s.retired(h, p.log):
                return
            if waited("waits_for_ever"):
                s.tally["waited too long"] += 1
                return
            if not s.reached(p, q.token) or p.log not in h.logs:
                yield
                continue
            fast = not key or (
                key.home == p.log
                and (clock("young_by_wall") < key.born + s.young or s.sw == "home_for_ever")
            )
            if key and too_old():
                return Answer("key_expired", q.token)
            if key and fast:  # it reads nothing but its own log
                if s.sw != "home_forgets" and (same := [c for c in p.copies if c.key == key]):
                    return (yield from s.when_saved(p, same[0], s.sw == "home_repeats_first"))
            elif key:
                if s.sw != "no_receipt_check" and not looked and (r := s.receipt(p, key)):
                    return answer(r, False)
                if s.sw == "look_then_stamp" and not looked and not key.home:
                    looked = True
                    yield
                    continue
                if (
                    key.home
                    and fence is None
                    and (h.clock >= key.born + s.young or s.sw == "fence_at_once")
                ):
                    fence = p.cache.hi
                closed = (
                    s.retired(h, key.home or 0)
                    or (s.sw == "unlisted_is_retired" and key.home not in h.logs)
                    or (
                        fence is not None
                        and (s.sw == "fence_by_clock" or h.logs.get(key.home, (0, 0))[1] >= fence)
                    )
                )
                if not closed and s.sw not in ("no_fence", "slow_retry", "first_gathered_wins"):
                    yield
                    continue
            rows, outcome = {cell[0] for cell, *_ in q.ops}, "saved"
            if q.if_exists:
                if s.sw == "seen_in_own_log" and any(
                    c.guard and cell[0] in rows and kind in ("delete", "unset", "remove")
                    for c in own
                    for cell, kind, _ in c.ops
                ):
                    yield
                    continue
                past = s.on_top(p, [c for c in own if not c.guard or s.sw == "if_exists_trusts"])
                if any(s.row(past, row) == (NOTHING, NOTHING) for row in rows):
                    outcome = "no_such_row"
                if (
                    outcome != "saved" and key and s.sw != "miss_unconfirmed"
                ):  # drain, and look again
                    drain = drain or (len(s.tides), [(x.log, x.saved) for x in s.logs.values()])
                    if p.cache.hi < drain[0] or not all(s.covers(h, *at) for at in drain[1]):
                        yield
                        continue
                if outcome != "saved" and (not key or s.sw == "no_refusal_receipt"):
                    return Answer(outcome, q.token)
            break
        fast = fast or s.sw == "first_gathered_wins"
        c = s.stamp(
            p,
            s.id_of(q),
            q.ops * (outcome == "saved"),
            key,
            outcome,
            None if fast else key,
            if_exists=q.if_exists,
        )
        s.tally["ordinary" if fast else "proposed"] += 1
        if fast or s.sw == "answer_when_saved":
            return (yield from s.when_saved(p, c, True))
        if plain:
            yield from s.pause()
        while not s.covers(s.head(p), c.log, c.seq):
            yield
        if too_old():
            return Answer("key_expired", q.token)
        if waited("answers_for_ever"):
            return  # its outcome is unknown
        r, counts = s.receipt(p, key), s.counted.get(c.id) is c
        if not r:
            return s.check(not counts, "a refused copy counted")  # never stamped anew
        first = {
            "first_unless_dropped": c not in s.dropped,
            "receipt_names_log": r.dot and r.dot[0] == c.log,
        }.get(s.sw, r.dot == (c.log, c.seq))
        s.check(first == counts, "`replayed` was wrong")
        return answer(r, first)

    def when_saved(s, p, c, first):
        while p.saved < c.seq:
            if p.sealed:
                return
            yield
        return Answer(c.outcome, Vector(c.seen, (c.log, c.seq)), first, c.id)

    def read(s, p, row):
        own = [
            c
            for c in s.uncovered(p)
            if c.seq <= p.saved and (not c.guard or s.sw == "show_proposals")
        ]
        at, state = Vector(p.cache.hi, (own and (p.log, own[-1].seq)) or None), s.on_top(p, own)
        got = s.row(state, row)
        if s.sw in ("hide_at_read", "drop_in_merge") and s.due(state, row, s.head(p).clock):
            got = NOTHING, NOTHING
        s.reads.append((at, row, got))
        s.say("log", p.log, "reads", row, at, got)
        return got, at, {c.id for c in s.upto[at.tide] + own}

    def reaper(s):
        while True:
            yield
            p = s.r.choice(s.replicas)
            n, clock, row = p.cache.hi, s.head(p).clock, s.r.choice(s.rows)
            while s.head(p).mark < n and s.sw != "reap_at_once" and not p.sealed:
                yield
            if s.sw == "reap_by_new_clock":
                clock = s.head(p).clock
            if (
                p.sealed
                or p.log not in s.head(p).logs
                or not (deadline := s.due(p.cache, row, clock))
            ):
                continue
            if s.sw == "reap_then_stamp":
                yield
            ops = [((row, part), "delete", None) for part in ("data", "deadline")]
            s.stamp(
                p,
                s.new_id(),
                ops,
                guard=(s.sw != "reap_plain_delete" and row) or None,
                purges=deadline,
            )

    # ---- clients
    def id_of(s, q):
        return next(i for i, x in s.requests.items() if x is q)

    def request(s, token, known):
        id, ops = s.new_id(), []
        for row in s.r.sample(s.rows, s.r.randint(1, len(s.rows))):
            kind = s.r.choice(s.kinds)
            if kind == "expire":
                ops.append(
                    ((row, "deadline"), "set", 1000 + s.now + s.r.choice((-9, 20, 50, 10**6)))
                )
            elif kind == "delete":
                ops += [((row, part), kind, None) for part in ("data", "deadline")]
            else:
                ops.append(
                    (
                        (row, "data"),
                        kind,
                        {"incr": 8**id, "set": id, "unset": None}.get(kind, s.r.choice("xy")),
                    )
                )
            if kind == "add" and s.r.random() < 0.2:
                ops.append((ops[-1][0], "remove", ops[-1][2]))
        x, born = s.r.random(), s.heads[-1].clock + s.r.choice((0, 0, 0, 0, -20, 20))
        home = (x > 0.55 and s.sw != "no_homes" and s.r.choice(s.replicas).log) or None
        if s.sw == "only_plain" or (not home and s.sw not in OTHER and s.r.random() < 0.55):
            born = home = None
        after = {i for i, told in s.answers.items() if "saved" in told}  # for the checks only
        s.requests[id] = Request(
            Key(id, born, home) if x > 0.2 else None,
            ops,
            s.r.random() < 0.2,
            token,
            frozenset(known),
            after,
        )
        return id

    def use(s, id):
        """The checks' id for a copy that arrives now. A later use gets arguments of its own."""
        q = s.requests[id]
        if not q.key or q.key.born is not None:
            return id
        id = s.uses.setdefault(q.key, id)
        if id in s.counted and s.running() >= s.counted[id].promised:
            id = s.uses[q.key] = s.new_id()

            def fresh(cell, kind, arg):
                return {"incr": 8**id, "set": id}.get(kind, arg) if cell[1] == "data" else arg

            s.requests[id] = q._replace(ops=[(*op[:2], fresh(*op)) for op in q.ops])
        return id

    def send(s, id, inbox, wait=0, p=None):
        if s.sw == "promise_by_sending":
            id = s.use(id)
        for _ in range(wait):
            yield
        p = p or s.r.choice(s.replicas)
        while p.thaw > s.now:
            yield  # a copy has arrived only once the replica has read it
        if s.sw != "promise_by_sending":
            id = s.use(id)
        q = s.requests[id]
        work = s.serve(p, q)
        while not s.chance(0.01):  # or else the client has hung up
            if p.thaw <= s.now:
                try:
                    next(work)
                except StopIteration as end:
                    if not end.value:
                        break
                    s.say("answer for", id, end.value)
                    by = end.value.id or id  # the receipt of an earlier use may still be there
                    s.check(by <= id, "answered from a later use of its key")
                    s.check(
                        not end.value.first or s.firsts.setdefault(id, work) is work,
                        "two copies were told that they were first",
                    )
                    s.answers.setdefault(by, set()).add(end.value.outcome)
                    s.answered.add(q.key)
                    return s.chance(0.2) or inbox.append(end.value)
            yield

    def session(s):
        token, known, shown, gone = Vector(1, None), set(), {r: set() for r in s.rows}, set()
        while s.faults_on:
            yield
            p, row = s.r.choice(s.replicas), s.r.choice(s.rows)
            if token.plus and s.r.random() < 0.7:
                p = s.logs[token.plus[0]]
            if p.thaw > s.now or not s.reached(p, token):
                continue
            ((register, counter, _), _), token, ids = s.read(p, row)
            s.check(known <= ids, "session misses a write")
            digits = {i: int(d) for i, d in enumerate(reversed(f"{counter or 0:o}")) if d != "0"}
            s.check(max(digits.values(), default=1) == 1, "counted twice")
            effects = {(row, i) for i in (*digits, register) if i}
            s.check(not effects & gone, "came back")
            for q in filter(None, map(s.requests.get, ids)):
                if (
                    s.id_of(q) in s.counted and s.counted[s.id_of(q)].outcome != "saved"
                ) or q.if_exists:
                    continue
                for cell, kind, _ in q.ops:
                    beaten = {
                        "set": {register},
                        "unset": {register},
                        "delete": {register, *digits},
                    }.get(kind, set())
                    s.check(
                        cell != (row, "data") or not beaten & q.known,
                        "lost to a write that it had seen",
                    )
            gone, shown[row], known = gone | shown[row] - effects, effects, ids
            if s.r.random() < 0.5:
                continue
            id, inbox = s.request(token, known), []
            key = s.requests[id].key
            s.tasks.append(s.send(id, inbox, 0, s.logs[key.home] if key and key.home else p))
            if key and s.chance(0.6):
                s.tasks.append(s.send(id, [], s.r.choice((0, 2, 10, 40, 90))))  # held up
            for tries in range(1, 10**6):
                if inbox or (not key and tries > 5) or s.chance(0.08):
                    break
                if key and tries % 6 == 0:
                    s.tasks.append(s.send(id, inbox))
                yield
            if inbox and inbox[0][0] == "saved":
                token, known = inbox[0][1], known | {id}

    # ---- the checks
    def oracle_ops(
        s, copies
    ):  # a write has seen its tides, and the ordinary writes of its log so far
        def past(c):
            return {(0, x.id) for x in s.upto[c.seen]} | {
                (0, x.id)
                for x in s.logs[c.log].copies[: c.seq - 1]
                if s.counted.get(x.id) is x and (not x.guard or s.sw == "seen_in_own_log")
            }

        return [
            Op(0, c.id, c.seen, (c.ts, c.log), cell, kind, arg, seen)
            for c in copies
            for seen in [past(c)]
            for cell, kind, arg in c.ops
        ]

    def want(
        s, ops, row
    ):  # a delete need not have seen itself, and a remove has seen its own write's add
        ops = [
            o._replace(past=o.past | {(0, o.seq)}) if o.kind in ("delete", "remove") else o
            for o in ops
            if o.row[0] == row
        ]
        return oracle(ops, (row, "data")), oracle(ops, (row, "deadline"))

    def count(s, c, taken):
        s.check(c.id not in s.counted, "took effect twice")
        s.counted[c.id], before = c, s.upto[-1] + taken
        if c.key and c.key.born is None:
            s.tally["plain" if c.id == c.key.id else "plain used again"] += 1
        if (
            c.outcome == "no_such_row"
        ):  # it is missing also with all that was saved before the first sending
            q, own = s.requests[c.id], [x for x in s.logs[c.log].copies[: c.seq - 1] if not x.guard]
            told = [
                x
                for p in s.logs.values()
                for x in p.copies
                if x.id in q.after and (not x.guard or s.counted.get(x.id) is x)
            ]
            ops = s.oracle_ops({*s.upto[c.seen], *own, *told})
            s.check(
                any(s.want(ops, cell[0]) == (NOTHING, NOTHING) for cell, *_ in q.ops),
                "a saved row was called missing",
            )
        if c.purges:
            s.tally["purged"] += 1
            s.check(
                s.want(s.oracle_ops(before), c.ops[0][0][0])[1][0] == c.purges,
                "purged a row that was not due",
            )
            s.check(
                not s.sane or c.purges <= 1000 + s.now + 2,
                "purged early, although most clocks are right",
            )
        for x in before:
            if (
                x.purges
                and not c.purges
                and x not in s.upto[c.seen]
                and any(o[0][0] == x.ops[0][0][0] for o in c.ops)
            ):
                s.check(
                    s.heads[c.seen].clock >= x.purges,
                    "a purge overruled a write made before the deadline",
                )
                s.tally["late writes"] += 1

    def audit(s):
        ops = s.oracle_ops(s.counted.values())
        for at, row, got in s.reads:

            def has(log, seq):
                return (
                    seq <= at.tide
                    if log == 0
                    else s.covers(s.heads[at.tide], log, seq)
                    or (at.plus and at.plus[0] == log and seq <= at.plus[1])
                )

            shown = {(0, id) for id, c in s.counted.items() if has(*c.position)}
            want = s.want([o for o in ops if (0, o.seq) in shown], row)
            if s.sw == "drop_in_merge" and (want[1][0] or 1e9) <= s.heads[at.tide].clock:
                want = NOTHING, NOTHING
            s.check(got == want, "read differs from its vector")
            s.check(
                all(o.past <= shown for o in ops if (0, o.seq) in shown),
                "a write was shown without one that it had seen",
            )
        for id, told in s.answers.items():
            c = s.counted.get(id)
            s.check(
                told <= {"key_expired", c.outcome if c else "no_such_row"}, "an answer was false"
            )
            s.tally.update(told if s.requests[id].key else ())
        for c in s.counted.values():
            if c.if_exists and c.ops:
                past = next(o.past for o in ops if o.seq == c.id)
                s.check(
                    all(
                        s.want([o for o in ops if (0, o.seq) in past], cell[0])
                        != (NOTHING, NOTHING)
                        for cell, *_ in c.ops
                    ),
                    "if_exists re-created a row",
                )
        s.tally["reads"] += len(s.reads)

    def step(s, task):
        if next(task, s) is s:
            s.tasks.remove(task)

    def liveness_round(s):
        s.now += 5
        s.replicas = [s.start(p.machine) if p.sealed else p for p in s.replicas]
        for p in s.logs.values():
            p.thaw = 0
            while p.cache.hi + 1 < len(s.tides):
                s.pull(p)
        for task in list(s.tasks):
            s.step(task)
        for p in s.replicas:
            s.push(p)
        s.gather()

    def run(s):
        s.gather()
        for s.now in range(FAULT_PHASE):
            p, x = s.r.choice(s.replicas), s.r.random()
            for task in s.r.sample(s.tasks, (len(s.tasks) + 3) // 4):
                s.step(task)
            if s.chance(0.01):
                s.skews[0] = s.r.choice((-300, 0, 300))
            if s.chance(0.005) and s.sw not in OTHER:
                s.window = s.r.choice((40, 100, 1000))
            if s.chance(0.005) and not s.sane:
                s.skews = [s.r.choice((-60, 0, 60))] * 3
            if x < 0.16:
                s.gather()
            elif x < 0.22:
                s.compact()
            elif x < 0.23:
                p.sealed = True
            elif x < 0.25:
                p.thaw = s.now + s.r.choice((10, 40))
            elif p.thaw > s.now:
                pass
            elif x < 0.55:
                s.push(p)
            elif x < 0.63:
                s.reload(p)
            elif x < 0.70 and p.sealed:
                s.replicas[p.machine] = s.start(p.machine)
            else:
                for _ in range(s.r.choice((1, 9))):
                    s.pull(p)
        s.now, s.skews = (
            FAULT_PHASE,
            [s.heads[-1].clock - 1000 - FAULT_PHASE if not s.sane else 0] * 3,
        )

        def unanswered():
            return [i for i, q in s.requests.items() if q.key and q.key not in s.answered]

        for i in range(60):
            if i % 4 == 0:
                s.tasks += [s.send(id, []) for id in unanswered()]
            s.liveness_round()
            if i > 3 and not unanswered():
                break
        s.check(not unanswered(), "a key never gets an answer")
        s.tasks = [t for t in s.tasks if t.__name__ == "reaper"]
        s.liveness_round()
        s.now, s.max_gap = (
            s.now + 2000,
            10**9,
        )  # this stands for a long run of tides, not for an outage
        for i in range(99):
            s.liveness_round()
            due = any(s.due(s.replicas[0].cache, row, s.heads[-1].clock) for row in s.rows)
            if i > 2 and not (due and s.tasks):
                break
        s.audit()
        s.compact(everything=True)
        s.check(not due, "a due row stays")
        s.check(not any(type(k) is Key for k in s.runs[0].rows), "a receipt stays")


def explore(job):
    tally = Counter()
    for seed in job[1]:
        w = World(seed, job[0])
        try:
            w.run()
        except Broken as e:
            return job[0], f"FAILS at seed {seed}: {e}"
        tally += w.tally
    return job[0], f"passes: {len(job[1])} histories, " + ", ".join(
        f"{n} {k}" for k, n in sorted(tally.items())
    )


if __name__ == "__main__":
    if len(sys.argv) == 3:
        World(int(sys.argv[2]), sys.argv[1], trace=True).run()
        sys.exit()
    runs, bad = int(sys.argv[1]) if sys.argv[1:] else 500, 0
    jobs = [(sw, range(runs)) for sw in ("design", *MUST_PASS)] + [
        (sw, range(max(runs, 2000))) for sw in MUST_FAIL
    ]
    with Pool(4) as pool:
        for sw, result in pool.imap(explore, jobs):
            wrong = result.startswith("FAILS") != (sw in MUST_FAIL)
            bad += wrong
            print(f"{sw:22} {result}{'   <-- UNEXPECTED' * wrong}", flush=True)
    sys.exit(bad > 0)
