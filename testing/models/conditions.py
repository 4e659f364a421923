#!/usr/bin/env python3
"""Conditional writes (docs/protocol/keys-and-time.md), under random schedules.

    python3 conditions.py [RUNS]        the design, then every switch
    python3 conditions.py SWITCH SEED   one history, with its trace

Clients send copies of keyed writes to any replicas, also long after they have an answer. Replicas
lag, freeze, have wrong clocks and are sealed. Gatherers change, reread tides or fail to, forget,
and drop for no reason. A reaper and blind (unconditional) writes use the same rows. Then comes a
calm, in which every key must get an answer.

The checks use the clients' calls and answers, and the rows that a reader is shown at each tide.
Logs and tides are taken as protocol.py shows them to be, merges as waiting.py, and a key's age as
once.py.
"""

import random
import sys
from collections import Counter, namedtuple
from multiprocessing import Pool
from types import SimpleNamespace as Obj

# Switches are off because they change the design. They gain nothing that was measured: name one on
# the command line to see why its rule is needed. See journal/conditional-writes.md.
MUST_FAIL = {
    "guard_receipt_only": "the only guard is the receipt, as for other keyed writes",
    "guard_rows_only": "the receipt is no guard",
    "guard_tested_only": "a field that is set but not tested is no guard",
    "guard_changed_only": "a field that is tested but not set is no guard",
    "exists_as_field": "a row's `exists` is guarded only against deletes",
    "delete_no_conflict": "a delete does not conflict with the row's fields",
    "bound_as_seen": "a bound is judged on the value that the replica saw",
    "bound_on_earlier_tides": "or on that and the tides before its own",
    "false_bound_is_final": "a bound that was false at the replica is not judged again",
    "count_dropped": "the increments of a dropped proposal count, such as a replayed one",
    "count_refused": "those of a refused one do",
    "count_overruled": "those that an earlier delete overrules do",
    "recall_no_sums": "a successor rereads which fields were touched, but not the increments",
    "false_at_once": "a false condition is answered without a proposal",
    "false_unguarded": "its proposal is guarded by the receipt alone",
    "same_tide": "the gatherer does not compare proposals within a tide",
    "blind_same_tide": "nor with the blind writes of that tide",
    "own_log_exempt": "a write of the proposal's own log is no touch",
    "trust_new_term": "a proposal older than the gatherer's term is taken",
    "trust_short_memory": "a proposal older than the remembered tides is taken",
    "judge_then_stamp": "the conditions are judged, and `seen` taken later",
    "judge_on_proposals": "they are judged with the replica's undecided proposals",
    "judge_with_own_writes": "or with its own blind writes, which the gatherer then counts again",
    "seen_in_own_log": "later writes of a log have seen its undecided proposals",
    "retry_old_verdict": "a dropped proposal is stamped anew without judging again",
    "retry_no_receipt": "or without looking for the receipt again",
    "fast_path": "the key's home stamps it as an ordinary write",
    "ignore_token": "the replica does not wait for the session token",
    "past_of_arrival": "it keeps the past of its arrival, as other writes do",
    "reap_blind_delete": "the reaper's delete is an ordinary write",
    "claim_saved_is_seen": "NOT PROMISED: with no token, it sees an earlier blind write",
    "claim_blind_survives": "NOT PROMISED: a blind write that it did not see is applied after it",
}
ONLY = dict.fromkeys(
    ("false_unguarded", "guard_tested_only", "reap_blind_delete"), "not linearizable"
)
Row = namedtuple("Row", "status note slots tags")  # two registers, a counter and a set
EMPTY, ROWS, STORM, DUE = Row(None, None, None, frozenset()), "ab", 260, "z"


class Broken(Exception):
    pass


def verdict(conds, rows):  # 'saved', or the index of the first false condition
    def holds(r, kind, arg):
        return {
            "exists": (r != EMPTY) == arg,
            "equals": r.status == arg,
            "has": ("t" in r.tags) == arg,
            "at_least": kind == "at_least" and (r.slots or 0) >= arg,
        }[kind]

    return next((i for i, (row, *c) in enumerate(conds) if not holds(rows[row], *c)), "saved")


FIELDS = {"equals": "status", "has": "tags", "add": "tags", "remove": "tags"}


def conflicts(conds, ops, switch):
    """The touches that drop a proposal. A touch is a row, or a row and a field."""
    conds, ops = conds * (switch != "guard_changed_only"), ops * (switch != "guard_tested_only")
    whole = ("delete", "exists")[: 1 if switch == "exists_as_field" else 2]
    named = [(row, kind) for row, kind, _ in conds + ops]
    return (
        {row for row, kind in named if kind in whole}
        | {(row, FIELDS.get(k, k)) for row, k in named if k not in ("at_least", "incr", "add")}
        | {(row, "delete") for row, _ in named if switch != "delete_no_conflict"}
    )


def apply(ops, rows):  # what one machine with one thread would do
    def change(r, kind, arg):
        return (
            EMPTY
            if kind == "delete"
            else r._replace(
                **(
                    {"slots": (r.slots or 0) + arg}
                    if kind == "incr"
                    else {"tags": frozenset("t" * (kind == "add"))}
                    if kind in ("add", "remove")
                    else {kind: arg}
                )
            )
        )

    return {**rows, **{row: change(rows[row], kind, arg) for row, kind, arg in ops}}


def linearizable(calls, last):
    """Whether some order has the calls' answers, their order in real time, and the end `last`."""
    bare, tried = lambda rows: tuple(rows[k]._replace(note=None) for k in ROWS), set()

    def search(left, rows):
        if not left:
            return bare(rows) == bare(last)
        if (left, bare(rows)) in tried:
            return False
        tried.add((left, bare(rows)))
        first_end = min(calls[i].ended for i in left)
        return any(
            search(left - {i}, apply(q.ops * (q.told == "saved"), rows))
            for i in left
            for q in [calls[i]]
            if q.sent <= first_end and verdict(q.conds, rows) == q.told
        )

    return search(frozenset(range(len(calls))), dict.fromkeys(ROWS, EMPTY))


class World:
    def __init__(s, seed, switch, trace=False):
        s.r, s.sw, s.trace, s.now, s.tally = random.Random(seed), switch, trace, 0, Counter()
        s.kinds = s.r.choice(
            (
                "status",
                "status delete",
                "incr",
                "incr delete",
                "add remove",
                "status incr add remove delete",
            )
        ).split()
        s.blind = s.r.choice(
            ([], ["note"], s.kinds)
        )  # none, to another field, or to the same fields
        s.memory, s.term, s.touched, s.logs, s.counted, s.calls = (
            s.r.choice((2, 5, 64)),
            0,
            [],
            [],
            [],
            [],
        )
        s.tides = [Obj(rows=dict.fromkeys(ROWS, EMPTY), receipts={}, seqs={}, retired=set(), at=0)]
        s.replicas, s.tasks = (
            [s.start() for _ in range(3)],
            [s.session() for _ in range(4)] + [s.reaper()],
        )

    def chance(s, p):
        return s.now < STORM and s.r.random() < p

    def say(s, *what):
        s.trace and print(f"{s.now:4}", *what)

    def covered(s, n, w):
        return w.seq <= s.tides[n].seqs.get(w.log, 0) or w.log in s.tides[n].retired

    def check(s, ok, why):
        if not ok and ONLY.get(s.sw, why) == why:
            raise Broken(why)

    def merged(s, writes, row):
        def saw(a, b):
            return (
                a is b
                or b.tide <= a.seen
                or (
                    a.log == b.log and b.seq < a.seq and (not b.guards or s.sw == "seen_in_own_log")
                )
            )

        ops = [(w, kind, arg) for w in writes for r, kind, arg in w.ops if r == row]
        deletes = [w for w, kind, _ in ops if kind == "delete"]

        def of(kind):
            return [(w, arg) for w, k, arg in ops if k == kind and all(saw(w, d) for d in deletes)]

        def unseen(xs):
            return [x for x in xs if not any(y is not x[0] and saw(y, x[0]) for y, _ in xs)]

        def newest(kind):
            return max(unseen(of(kind)), key=lambda x: (x[0].ts, x[0].log), default=(0, None))[1]

        return Row(
            newest("status"),
            newest("note"),
            sum(n for _, n in of("incr")) if of("incr") else None,
            frozenset("t" for a, _ in of("add") if not any(saw(r, a) for r, _ in of("remove"))),
        )

    def decide(s, w, n):  # the gatherer's rule: a verdict, or None to drop the proposal
        if w.checked < s.term and s.sw != "trust_new_term":
            return None
        if (w.checked < n - 1 - s.memory and s.sw != "trust_short_memory") or s.chance(0.03):
            return None

        def exempt(x):
            return (x.log == w.log and s.sw == "own_log_exempt" and not x.guards) or (
                x.tide == n and s.sw == ("same_tide" if x.guards else "blind_same_tide")
            )

        since = [x for x in s.touched if x.tide > w.checked and not exempt(x)]
        rivals = [x for x in since if x.touches & w.guards]
        if rivals:
            is_repeat = any(x.key == w.key for x in rivals) or not w.key
            s.check(s.kinds != ["incr"] or is_repeat, "bounds contend with each other")
            return None
        for index, row, bound, value, deleted_in in w.bounds:
            for x in since * (s.sw != "bound_as_seen"):
                if x.tide == n and s.sw == "bound_on_earlier_tides":
                    continue
                for by in (by for r, kind, by in x.ops if (r, kind) == (row, "incr")):
                    if x.seen < deleted_in and s.sw != "count_overruled":
                        return None
                    value += by
            if value < bound:
                return index
        return w.verdict

    def gather(s):
        n, last, new = len(s.tides), s.tides[-1], []
        if s.chance(0.06):
            s.term = max(0, n - 1 - s.r.choice((0, 1, 64)))  # a takeover rereads some tides
            s.touched = [w for w in s.counted if w.tide > max(s.term, n - 1 - s.memory)]
            if s.sw == "recall_no_sums":
                s.touched = [Obj(**{**vars(w), "ops": []}) for w in s.touched]
        t = Obj(
            receipts=dict(last.receipts), seqs=dict(last.seqs), retired=set(last.retired), at=s.now
        )
        for p in s.r.sample(s.logs, len(s.logs)):
            if p.log in t.retired or s.chance(0.3):
                continue
            new += p.writes[t.seqs.get(p.log, 0) : p.stored]
            t.seqs[p.log] = p.stored
            if p.sealed:
                t.retired.add(p.log)
        for w in sorted(new, key=lambda w: bool(w.guards)):
            told = s.decide(w, n) if w.guards else "saved"
            if told != "saved" and s.sw == ("count_dropped" if told is None else "count_refused"):
                s.touched.append(Obj(**{**vars(w), "tide": n, "touches": set()}))
            if told is None:
                s.tally["dropped"] += 1
                continue
            if told != "saved":
                w.ops, w.touches = [], {w.key}
            w.tide, w.place = n, len(s.counted)
            s.touched.append(w)
            s.counted.append(w)
            if w.key:
                t.receipts[w.key] = told, n
        s.touched = [w for w in s.touched if w.tide > n - s.memory]
        t.rows = {
            **last.rows,
            **{row: s.merged(s.counted, row) for row in {o[0] for w in new for o in w.ops}},
        }
        s.tides.append(t)
        s.say("tide", n, "counts", [(w.log, w.seq) for w in new if w.tide == n], t.rows)

    def start(s):  # a replica, with a new log
        s.logs.append(
            Obj(
                log=len(s.logs),
                writes=[],
                stored=0,
                sealed=False,
                thaw=0,
                ts=0,
                seen=len(s.tides) - 1,
                skew=s.r.choice((-300, 0, 300)),
            )
        )
        return s.logs[-1]

    def stamp(s, p, ops, guards=(), key=None, verdict="saved", bounds=()):
        p.ts = max(p.ts + 1, 1000 + s.now + p.skew)
        p.writes.append(
            Obj(
                log=p.log,
                seq=len(p.writes) + 1,
                seen=p.seen,
                checked=p.seen,
                ts=p.ts,
                ops=ops,
                guards=set(guards),
                key=key,
                verdict=verdict,
                tide=1e9,
                bounds=bounds,
                touches={it for row, k, _ in ops for it in (row, (row, FIELDS.get(k, k)))}
                | {key} - {None},
            )
        )
        s.say(
            f"log {p.log} seq {len(p.writes)} seen {p.seen}: key {key}, {verdict}, {ops}, guards",
            *sorted(map(str, guards)),
        )
        return p.writes[-1]

    def judge(s, conds, rows, tide):
        """The replica's verdict but for the bounds, the conditions up to it, and their bounds."""
        bounds = []
        for index, (row, kind, arg) in enumerate(conds):
            holds = verdict([(row, kind, arg)], rows) == "saved"
            if kind == "at_least" and (holds or s.sw != "false_bound_is_final"):
                deletes = [w.tide for w in s.counted if (row, "delete") in w.touches]
                deleted_in = max((it for it in deletes if it <= tide), default=0)
                bounds.append((index, row, arg, rows[row].slots or 0, deleted_in))
            elif not holds:
                return index, conds[: index + 1], bounds
        return "saved", conds, bounds

    def serve(s, p, q):
        """One attempt. Returns (verdict, tide, ordinary write), or None for "send it again"."""
        while s.sw != "ignore_token" and not (
            p.seen >= q.token and all(w.log == p.log or s.covered(p.seen, w) for w in q.known)
        ):
            yield
        arrived = p.seen
        for attempt in range(4):  # each pass is one step, up to its stamp
            if (found := s.tides[p.seen].receipts.get(q.key)) and not (
                attempt and s.sw == "retry_no_receipt"
            ):
                break
            if p.log in s.tides[p.seen].retired:
                return
            own = [
                w
                for w in p.writes
                if not s.covered(p.seen, w)
                and s.sw == ("judge_on_proposals" if w.guards else "judge_with_own_writes")
            ]
            rows = (
                {k: s.merged([w for w in s.counted if w.tide <= p.seen] + own, k) for k in ROWS}
                if own
                else s.tides[p.seen].rows
            )
            if not (attempt and s.sw == "retry_old_verdict"):
                v, conds, bounds = s.judge(q.conds, rows, p.seen)
            if verdict(q.conds, rows) != "saved" and s.sw == "false_at_once":
                return verdict(q.conds, rows), p.seen + 1, None
            if q.conds and s.sw == "judge_then_stamp":
                yield
                if found := s.tides[p.seen].receipts.get(q.key):
                    break
            ops, receipt = q.ops * (v == "saved"), {q.key} - {None}
            fields = conflicts(conds, ops, s.sw) if q.conds else set()
            every = receipt | fields
            guards = {
                "guard_receipt_only": receipt,
                "guard_rows_only": fields or receipt,
                "false_unguarded": every if v == "saved" else receipt,
                "fast_path": () if q.conds and q.copies == 1 else every,
            }.get(s.sw, every)
            w = s.stamp(p, ops, guards, q.key, v, bounds)
            if not q.conds or s.sw == "past_of_arrival":
                w.seen = arrived
            while not (s.covered(p.seen, w) if q.key else p.stored >= w.seq):
                yield
            if not q.key:
                return v, w.seen, w
            if (found := s.tides[p.seen].receipts.get(q.key)) and found[1] == w.tide:
                break
        return found and (*found, None)

    def reaper(s):
        while s.now < STORM:
            for _ in range(4):
                yield
            p, row = s.r.choice(s.replicas), s.r.choice(ROWS)
            if p.thaw > s.now or s.tides[p.seen].rows[row].status != DUE:
                continue
            w = s.stamp(p, [(row, "delete", None)], () if s.sw == "reap_blind_delete" else row)
            s.calls.append(
                Obj(
                    conds=[(row, "equals", DUE)],
                    ops=w.ops,
                    sent=s.now,
                    purge=w,
                    key=None,
                    known=[],
                    answers=[],
                )
            )

    def send(s, q, wait=0):  # a client sends one copy
        for _ in range(wait):
            yield
        q.copies, work = q.copies + 1, s.serve(p := s.r.choice(s.replicas), q)
        while not s.chance(0.01):  # or else the client has hung up
            if p.thaw <= s.now:
                try:
                    next(work)
                except StopIteration as end:
                    if end.value and not s.chance(0.1):
                        q.answers.append((s.now, *end.value))
                        s.say("answer", q.key, end.value[:2])
                    return
            yield

    def session(s):
        token, known, pick = 0, [], s.r.choice
        args = {"status": ("x", "y", DUE, None), "note": "pq", "incr": (-1, -1, 2)}
        tests = {
            "status": ("equals", args["status"]),
            "incr": ("at_least", (0, 1, 2)),
            "add": ("has", (True, False)),
            "delete": ("exists", (True, False)) if s.blind != ["note"] else ("equals", (None,)),
        }

        def some_rows():
            return s.r.sample(ROWS, pick((1, 1, 2)))

        while s.now < STORM:
            blind = s.blind and s.r.random() < 0.4
            ops = [
                (row, k := pick(s.blind if blind else s.kinds), pick(args.get(k, [None])))
                for row in some_rows()
            ]
            conds = [
                (row, (t := tests.get(pick(s.kinds), tests["add"]))[0], pick(t[1]))
                for row in some_rows()
                if not blind
            ]
            q = Obj(
                key=None if blind and s.chance(0.7) else len(s.calls) + 1,
                conds=conds,
                ops=ops,
                token=token,
                known=list(known),
                sent=s.now,
                answers=[],
                copies=0,
                purge=None,
            )
            s.calls.append(q)
            s.tasks.append(s.send(q))
            s.say("call", q.key, "if", conds, "then", ops)
            if q.key and s.chance(0.4):
                s.tasks.append(s.send(q, pick((0, 2, 10, 40))))  # held up in the network
            for tries in range(1, 40):
                yield
                if q.answers or s.chance(0.02):
                    break
                if q.key and tries % 8 == 0:
                    s.tasks.append(s.send(q))
            for _, _, tide, w in q.answers[:1]:
                token, known = max(token, tide), known + [w] * bool(w)

    def audit(s):
        for q in s.calls:
            if q.purge and q.purge.tide < 1e9:
                q.answers = [(s.tides[q.purge.tide].at, "saved", q.purge.tide, None)]
            if q.answers:
                q.ended, q.told, q.tide, q.write = q.answers[0]
            s.check(len({a[1:3] for a in q.answers}) <= 1, "two answers for one key")
        done = [q for q in s.calls if q.answers]
        if s.blind != s.kinds:
            s.check(
                linearizable([q for q in done if q.conds], s.tides[-1].rows), "not linearizable"
            )
        for q in (
            q for q in done if q.conds
        ):  # with any blind writes, at its place in the tide that the answer names
            named = {x[0] for x in q.conds + q.ops}
            s.check(
                q.tide < len(s.tides) and q.sent <= s.tides[q.tide].at <= q.ended,
                "decided outside its call",
            )
            place = next(w.place for w in s.counted if w is q.purge or w.key == q.key is not None)
            before, after = (
                {k: s.merged(s.counted[:at], k) for k in ROWS} for at in (place, place + 1)
            )
            s.check(verdict(q.conds, before) == q.told, "the answer is untrue at its place")
            earlier = (
                [x.write for x in done if x.write and x.ended < q.sent]
                if s.sw == "claim_saved_is_seen"
                else q.known
            )
            s.check(
                all(w.tide < 1e9 and w.place < place for w in earlier if w.touches & named),
                "missed a saved write",
            )
            for row in {o[0] for o in q.ops if q.told == "saved"}:
                s.check(after[row] == apply(q.ops, before)[row], "it does not take effect there")
                later = [
                    w
                    for w in s.counted
                    if w.place > place and row in w.touches and s.sw == "claim_blind_survives"
                ]
                for w in (
                    w for w in later[:1] if not w.guards and all(x.tide > w.tide for x in later[1:])
                ):
                    s.check(
                        s.tides[w.tide].rows[row] == apply(w.ops, after)[row],
                        "a blind write was lost",
                    )
            s.tally.update(
                ["purges" if q.purge else str(q.told == "saved").lower()]
                + ["repeats"] * len(q.answers[1:])
            )

    def run(s):
        def unanswered():
            return [q for q in s.calls if q.key and not q.answers]

        for s.now in range(STORM + 400):
            for task in s.r.sample(
                s.tasks, (len(s.tasks) + 1) // 2 if s.now < STORM else len(s.tasks)
            ):
                if next(task, s) is s:
                    s.tasks.remove(task)
            for i, p in enumerate(s.replicas):
                if s.chance(0.003):
                    p.sealed = True
                if s.chance(0.008):
                    p.thaw = s.now + s.r.choice((10, 40))
                if p.thaw > s.now:
                    continue
                if p.sealed and not s.chance(0.9):
                    s.replicas[i] = s.start()
                if not p.sealed and not s.chance(0.6):
                    p.stored = len(p.writes)
                if not s.chance(0.6):
                    p.seen = min(p.seen + s.r.choice((1, 9)), len(s.tides) - 1)
            if not s.chance(0.7):
                s.gather()
            if s.now >= STORM and s.now % 8 == 0:
                s.tasks += [s.send(q) for q in unanswered()]
            if s.now > STORM + 50 and not unanswered():
                break
            if s.now == STORM + 399:
                raise Broken("a key never gets an answer")
        s.audit()


def explore(job):
    tally = Counter()
    for seed in job[1]:
        try:
            (w := World(seed, job[0])).run()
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
    runs, bad = int(sys.argv[1]) if sys.argv[1:] else 400, 0
    with Pool(4) as pool:
        for sw, result in pool.imap(explore, [(sw, range(runs)) for sw in ("design", *MUST_FAIL)]):
            bad += (wrong := result.startswith("FAILS") != (sw in MUST_FAIL))
            print(f"{sw:23} {result}{'   <-- UNEXPECTED' * wrong}", flush=True)
    sys.exit(bad > 0)
