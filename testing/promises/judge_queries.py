"""The check that a query equals a filtered scan at its version.

The rows that it returns are judged like those of any read. A row that it leaves out is known from
any other answer that included the same writes to that row."""

import itertools

import rows
from history import INF, name
from judge_contents import writes_included


def position(row, query):
    """Where the row sorts in the index, if the query selects it."""
    if not row or not set(rows.INDEXED) <= set(row["registers"]):
        return None
    values, fixed = [row["registers"][field] for field in rows.INDEXED], len(query["equals"])
    in_range = all(query.get("from", -INF) <= v < query.get("to", INF) for v in values[fixed:][:1])
    return (*values, row["key"]) if values[:fixed] == query["equals"] and in_range else None


def selected(j, h, r):
    """The positions of the rows that are known to match, and how many rows are not known."""
    known, unknown = [], 0
    for group in h.groups:
        included = writes_included(j, h, r, group)
        if (group, included) in j.states:
            known += filter(None, [position(j.states[group, included][0], r.target)])
        else:
            unknown += included != frozenset()
    return known, unknown


def queries(j, h):
    for r in h.reads:
        if r.kind != "query":
            continue
        known, unknown = selected(j, h, r)
        what = f"{name(r)}, for {r.target},"
        j.judged["I1"] += 1
        if r.target.get("count"):
            if not len(known) <= r.answer["count"] <= len(known) + unknown:
                j.broke("I1", f"{what} counts {r.answer['count']}, and not {len(known)}+{unknown}")
            continue
        found = [position(row, r.target) for row in r.answer["rows"]]
        start = tuple(r.follows or [-INF])
        if None in found or any(a >= b for a, b in itertools.pairwise([start, *found])):
            j.broke("I1", f"{what} has a wrong row or a wrong order: {found}")
            continue
        end = (INF,) if r.answer["next"] is None else max(found, default=start)
        missed = [it for it in known if start < it <= end and it not in found]
        if missed or len(found) > r.target["limit"]:
            j.broke("I1", f"{what} has {len(found)} rows, and lacks {missed}")


CHECKS = [queries]
