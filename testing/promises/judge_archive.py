"""The checks of snapshots and of the history, on what `archive.py` has recorded. That a point has
each write saved before it, none sent after it, and no half of one, is judged as for any export."""

import collections

import rows
from history import STILL_REACHABLE, marks, name


def commands(j, h):
    for run in h.all["archive"]:
        j.judged["H1"] += 1
        if run.status != 0 and not h.faults_on("all", run.t0, run.t1, STILL_REACHABLE):
            what = f"{' '.join(run.args)} at {run.t0:.1f}-{run.t1:.1f}"
            j.broke("H1", f"{what} ended with {run.status}: {run.said}", how=run.args[0])


def points(j, h):
    first = {}
    for dump in h.dumps:
        if not dump.point:
            continue
        earlier = first.setdefault(dump.point, dump)
        j.judged["H2"] += earlier is not dump
        if earlier.found != dump.found:
            j.broke("H2", f"{name(dump)} differs from {name(earlier)}")


def tides(j, h):
    """The version `tide:N` has the writes that replicas showed at that tide."""
    for dump in h.dumps:
        for w in h.writes.values() if dump.tide else []:
            is_in = h.tide_has(dump.tide, w)
            j.judged["H2"] += is_in is not None
            if is_in not in (None, w.id in marks(dump.rows[rows.ledger(w.group)])):
                j.broke("H2", f"{name(dump)} {'lacks' if is_in else 'has'} write {w.id}")


def changes(j, h):
    at = {dump.point: dump for dump in h.dumps}
    for run in h.all["changes"]:
        if not {run.first, run.last} <= set(at):
            continue
        j.judged["H4"] += len(run.lines)
        sums = collections.Counter()
        for line in run.lines:
            sums.update({(line["key"], field): by for field, by in line["incr"].items()})
        for point, sign in ((run.first, 1), (run.last, -1)):
            for row in at[point].found:
                for field, n in row["counters"].items() if row["table"] == "mirror" else []:
                    sums[row["key"], field] += sign * n
        order = [line["tide"] for line in run.lines]
        if (wrong := [it for it in sums.items() if it[1]]) or order != sorted(order):
            j.broke("H4", f"the changes from {run.first} to {run.last} are off by {wrong}")


CHECKS = [commands, points, tides, changes]
