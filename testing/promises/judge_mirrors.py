"""The checks of mirrors, on what `mirrors.py` has recorded. That a mirror causes no wrong answer,
needless error or missed deadline is shown by the other checks."""


def changes_of_places(j, h):
    for run in h.all["places"]:
        j.judged["M1"] += 1
        was_interrupted = run.status is None and run.wait < 60
        if run.status != 0 and not was_interrupted:
            j.broke("M1", f"places set at {run.t0:.1f} ended with {run.status}: {run.said}")


def filling(j, h):
    for last in h.all["mirrors"][-1:]:
        j.judged["M3"] += 1
        when = f"{last.t1 - last.t0:.0f} s after the last fault"
        if last.missing:
            j.broke("M3", f"{when}, the mirrors lack {last.missing}")
        if last.left:
            j.broke("B11", f"{when}, only a mirror has {last.left}", how="a mirror")


CHECKS = [changes_of_places, filling]
