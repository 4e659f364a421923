"""The checks of conditional writes, on what `conditions.py` has recorded.

Each episode must be linearizable. The search is that of Wing and Gong, which remembers the states
that it has tried. A call that changes nothing is placed as soon as it fits."""

import collections
import json
import math
from typing import NamedTuple

from conditions import ROWS, TABLE
from history import INF, Entry, refused, told


class Row(NamedTuple):
    status: str | None = None  # as JSON
    expires: int | None = None
    slots: int | None = None
    is_cold: bool = False


def canonical(value):
    return json.dumps(value, sort_keys=True)


def parsed(row):
    if not row:
        return Row()
    registers = row["registers"]
    return Row(
        canonical(registers["status"]) if "status" in registers else None,
        registers.get("_expires"),
        row["counters"].get("slots"),
        "cold" in row["sets"].get("tags", []),
    )


def holds(test, row):
    if "equals" in test:
        return row.status == canonical(test["equals"])
    if "counter" in test:
        return test.get("at_least", -INF) <= (row.slots or 0) <= test.get("at_most", INF)
    if "register" in test:
        return (row.status is not None) == test["exists"]
    return (row.is_cold if "set" in test else row != Row()) == test["exists"]


def changed(row, change):
    match change["op"]:
        case "set" if change["field"] == "_expires":
            return row._replace(expires=change["value"])
        case "set":
            return row._replace(status=canonical(change["value"]))
        case "unset":
            return row._replace(status=None)
        case "incr":
            return row._replace(slots=(row.slots or 0) + change["by"])
        case "add" | "remove":
            return row._replace(is_cold=change["op"] == "add")
        case "delete":
            return Row()


def after(call, state):
    """The rows after the call, or None if its answer cannot be given in this state."""
    if call.shown:
        return state if call.shown == state else None
    found = dict(zip(ROWS, state, strict=True))
    false = (n for n, (name, test) in enumerate(call.tests) if not holds(test, found[name]))
    if next(false, None) != call.index:
        return None
    for name, change in call.changes if call.index is None else []:
        found[name] = changed(found[name], change)
    return tuple(found.values())


def is_linearizable(calls, start):
    """A row with a deadline may vanish at any step, since all deadlines here have passed."""
    tried, stack = set(), [(frozenset(calls), start)]
    while stack:
        left, state = stack.pop()
        if not left:
            return True
        if (left, state) in tried:
            continue
        tried.add((left, state))
        first_end = min(call.t1 for call in left)
        fitting = {
            call: then
            for call in left
            if call.t0 <= first_end and left.isdisjoint(call.follows)
            if (then := after(call, state))
        }
        if idle := {call for call in fitting if call.shown or call.index is not None}:
            stack.append((left - idle, state))
            continue
        stack += [(left - {call}, then) for call, then in fitting.items()]
        for n, row in enumerate(state):
            stack += [(left, (*state[:n], Row(), *state[n + 1 :]))] * bool(row.expires)
    return False


def verdict(copy):
    if copy.status == 200:
        return "saved", canonical(copy.answer["saved"])
    if told(copy) == "condition_failed":
        return "failed", copy.answer["index"], copy.answer["tide"]


def outcomes(j, h):
    """Gives each claim its copies, the answer that it got, and whether it counted."""
    claims = {claim.id: claim for claim in h.all["claim"]}
    for claim in claims.values():
        claim.copies = []
    for copy in h.all["claim-copy"]:
        claims[copy.id].copies.append(copy)
        expired = copy.status == 410 and not claims[copy.id].key.startswith("claim")
        if not (verdict(copy) or expired or copy.status in (0, 429, 503, 504)):
            j.broke("L6", f"claim {copy.id} got {copy.status} {copy.answer}", how="a claim")
    for claim in claims.values() if h.final else []:
        j.judged["X2"] += 1
        what = (
            f"claim {claim.id} got {[(c.node, c.t1, verdict(c) or told(c)) for c in claim.copies]}"
        )
        decided = list(filter(verdict, claim.copies))
        if (
            len(set(map(verdict, decided))) > 1
            or sum(not c.answer.get("replayed") for c in decided) > 1
        ):
            j.broke("X2", what, how="two answers")
        mark = h.final.rows.get((TABLE, f"{claim.episode}/w{claim.id}"))
        claim.times, claim.answered = mark["counters"]["n"] if mark else 0, [*decided, None][0]
        if claim.answered:
            allowed = [int(claim.answered.status == 200)]
        else:
            allowed = [0] if all(map(refused, claim.copies)) else [0, 1]
        if claim.times not in allowed:
            j.broke("X2", f"{what}, and counts {claim.times} times", how="a wrong count")


def calls_of(h, claims, looks):
    """A read that is not strong may be old, but follows all that its session was told before."""
    calls = [
        Entry(
            id=claim.id,
            session=claim.copies[0].session,
            t0=claim.copies[0].t0,
            t1=claim.answered.t1 if claim.answered else math.nextafter(INF, 0),
            tests=claim.tests,
            changes=claim.changes,
            index=claim.answered and claim.answered.answer.get("index"),
            follows=(),
        )
        for claim in claims
        if claim.answered or claim.times
    ]
    for look in looks:
        calls.append(
            Entry(
                session=look.session,
                t0=look.t0 if look.pull == "strong" else -INF,
                t1=look.t1,
                shown=tuple(map(parsed, look.answer["rows"])),
                follows=[it for it in calls if it.session == look.session and it.t1 <= look.t0],
            )
        )
    return calls


def episodes(j, h):
    claims, looks = collections.defaultdict(list), collections.defaultdict(list)
    for claim in h.all["claim"]:
        claims[claim.episode].append(claim)
    for look in h.all["look"]:
        looks[look.episode] += [look] * (look.status == 200)
    for it in h.all["episode"] if h.final else []:
        calls = calls_of(h, claims[it.episode], looks[it.episode])
        end = tuple(parsed(h.final.rows.get((TABLE, f"{it.episode}/{name}"))) for name in ROWS)
        calls.append(Entry(t0=INF, t1=INF, shown=end, follows=()))
        j.judged["X1"] += len(calls)
        if not is_linearizable(calls, (Row(slots=it.slots or None),) * len(ROWS)):
            j.broke("X1", f"no order explains the {len(calls)} calls of episode {it.episode}")
        if it.race:
            race(j, h, it, [claim for claim in claims[it.episode] if claim.copies])


def race(j, h, episode, claims):
    j.judged["X3"] += 1
    winners = [claim.id for claim in claims if claim.times]
    if len(winners) > 1 or (not winners and any(claim.answered for claim in claims)):
        j.broke("X3", f"the race of episode {episode.episode} was won by {winners}")
    if claims and all(claim.answered for claim in claims):
        t0, t1 = claims[0].copies[0].t0, max(claim.answered.t1 for claim in claims)
        j.measured("race amid faults" if h.faults_on(None, t0 - 5, t1) else "race", t1 - t0)


CHECKS = [outcomes, episodes]
