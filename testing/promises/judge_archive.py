"""The checks of snapshots and of the history, on what `archive.py` has recorded. That a point has
each write saved before it, none sent after it, and no half of one, is judged as for any export."""

from history import STILL_REACHABLE, name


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


CHECKS = [commands, points]
