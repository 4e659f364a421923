"""The checks of what the database keeps: at the end, in exports, after losses, and until
deadlines."""

import collections

import rows
from history import (
    INF,
    STILL_REACHABLE,
    marks,
    name,
)

FORGETS = ("emptied", "rolled back", "destroyed", "spoiled")


def final_state(j, h):
    for dump in h.all["dump"]:
        if (dump.final or dump.needed) and dump.status != 0:
            j.broke(
                "B9" if "scan" in dump.source else "O1",
                f"{dump.source} failed: {dump.said}",
            )
    for dump in h.dumps:
        if not dump.final:
            continue
        for w in h.writes.values():
            if w.fate == "saved" and w.id not in marks(dump.rows[rows.ledger(w.group)]):
                j.broke("B2", f"{name(dump)} lacks write {w.id}, saved at {w.acked}")
        for row in dump.rows.keys() | h.final.rows.keys():
            due = any(
                (d.rows.get(row) or {}).get("registers", {}).get("_expires", INF) - h.run.wall
                <= max(dump.t1, h.final.t1)
                for d in (dump, h.final)
            )
            if dump.rows.get(row) != h.final.rows.get(row) and not due:
                j.broke("B7", f"{name(dump)} and {name(h.final)} differ in {row}")


def floods(j, h):
    if not (h.all["flood"] and h.final):
        return
    saved, unknown = (
        sum(getattr(f, it) or 0 for f in h.all["flood"]) for it in ("saved", "unknown")
    )
    counts = {row["counters"]["n"] for row in h.final.found if row["table"] == "flood"}
    j.judged["D1"] += saved
    if len(counts) != 1 or not saved <= min(counts) <= saved + unknown:
        j.broke(
            "D1", f"a flood had {saved} saved and {unknown} unknown writes, and counts {counts}"
        )


def exports(j, h):
    for dump in h.dumps:
        j.judged["O1"] += 1
        for w in h.writes.values():
            if w.acked < dump.t0 and w.id not in marks(dump.rows[rows.ledger(w.group)]):
                j.broke("O1", f"{name(dump)} lacks write {w.id}, saved at {w.acked}")
    for run in h.all["verify"] + [d for d in h.all["dump"] if d.source == "export"]:
        j.judged["O3"] += run.e == "verify"
        if any(it.t0 < run.t1 and run.t0 < it.t1 for it in h.all["upgrade"]):
            continue
        if run.e == "verify" and any(
            is_right(h, run) for is_right in (named_losses, names_a_place, waits_for_a_move)
        ):
            continue
        if run.status != 0 and not [
            f
            for f in h.faults["all"]
            if f.t0 <= run.t1 and f.t1 >= run.t0 and f.kind not in STILL_REACHABLE
        ]:
            if run.e == "verify":
                j.broke(
                    "O3",
                    f"verify at {run.t0:.1f}-{run.t1:.1f}, of a sound database, ended with "
                    f"{run.status}: {run.said}",
                )
            elif run.status is None:
                j.broke("L7", f"the export at {run.t0:.1f} hung")


def names_a_place(h, verify):
    """It fails for what a place of a quorum has forgotten. At the end, that must be mended."""
    forgot = {f.target for f in h.faults_on(None, 0, verify.t1) if f.what in FORGETS}
    places = [it.removeprefix("mirror-").replace("store", "us-east") for it in forgot]
    return (
        h.run.quorum
        and verify is not h.all["verify"][-1]
        and any(f" in {place} is " in verify.said for place in places)
    )


def waits_for_a_move(h, tool):
    """It may refuse from the first command of a move until one has succeeded. `verify` may do so
    only while a home becomes a quorum. Both are known issues."""
    kinds = ("Q4",) if tool.e == "verify" else ("Q4", "Q5")
    moves = [it for it in h.all["places"] if it.promise in kinds and it.t0 < tool.t1]
    began = max((it.t0 for it in moves), default=None)
    return (
        began
        and "is moving to other places" in tool.said
        and not any(it.status == 0 and began < it.t1 < tool.t0 for it in h.all["places"])
    )


def named_losses(h, verify):
    return [loss for loss in h.all["loss"] if loss.t0 < verify.t1 and loss.key in verify.said]


def losses(j, h):
    """Each lost object is put back, or is no longer needed. That nothing skipped it is shown by the
    other checks."""
    j.judged["O5"] += len(h.all["loss"])
    for last in h.all["verify"][-1:]:
        for loss in named_losses(h, last) if last.status != 0 else []:
            j.broke(
                "O5",
                f"the {loss.kind} {loss.key}, lost at {loss.t1:.1f}, is still missing at "
                f"{last.t0:.1f}: {last.said}",
                how="not put back",
            )


def false_alarms(j, h):
    if h.all["loss"] or any(f.what in FORGETS for f in h.all["fault"]):
        return
    for alarm in h.all["alarm"]:
        if "corrupt object" in alarm.said:
            j.broke("L6", f"{alarm.node}, with nothing lost: {alarm.said}", how="a false alarm")


def leases(j, h):
    chains, safe = collections.defaultdict(list), {}
    for w in h.writes.values():
        if w.lease:
            chains[w.lease].append(w)
    # The writes that were saved in time, and until when they keep the row.
    for lease, chain in chains.items():
        kept, until = [], INF
        for w in chain:
            if w.fate != "saved" or w.acked >= until:
                break
            kept.append(w)
            until = w.deadline - h.run.wall if w.deadline else INF
        if kept:
            safe[lease] = kept, until
    for view in h.views:
        for (table, key), row in view.rows.items():
            kept, until = safe.get(key, ([], 0)) if table == "leases" else ([], 0)
            for w in kept if view.t1 < until else []:
                if not (h.has(view.front, w) if view.version else w.acked < view.t0):
                    continue
                j.judged["E1"] += 1
                if marks(row).get(w.id) != 1:
                    j.broke(
                        "E1",
                        f"{name(view)} has {row} for lease {key}, which write {w.id} and its "
                        f"extensions kept until {until:.1f}",
                    )
    # A dead replica's last clock holds expiry back until its log is retired.
    retired = [f.since + h.run.settings["retire-after"] for f in h.all["fault"] if f.kind == "kill"]
    calm = max([f.t1 for f in h.all["fault"]] + [c.t1 for c in h.copies] + retired)
    if h.all["leases"] and "rows" not in h.all["leases"][-1].answer:
        j.broke("E2", "the last look at the due rows failed")
    for page in h.all["leases"]:
        due = [
            row["registers"]["_expires"] - h.run.wall
            for row in page.answer.get("rows", [])
            if "_expires" in row["registers"]
        ]
        j.timed(
            "E2",
            max(calm, min(due, default=0)),
            page.t0 if due else min(page.t0, calm + 60),
            60,
            lambda: f"{len(due)} due rows are still there",
        )


CHECKS = [final_state, floods, exports, losses, false_alarms, leases]
