"""The checks of the real clients, on what `apps.py` has recorded."""

import collections

from history import INF, SLACK, covers, marks


def name(call):
    return (
        f"{call.e[4:]} {call.id or call.row} of the session {call.session}, at "
        f"{call.t0:.2f}-{call.t1:.2f},"
    )


def by(field, entries):
    groups = collections.defaultdict(list)
    for entry in entries:
        groups[getattr(entry, field)].append(entry)
    return groups


def views(h):
    return [view for view in h.all["app-read"] + h.all["app-event"] if view.version]


def at_the_end(h, row):
    return marks(h.final.rows.get(("apps", row)))


def app_outcomes(j, h):
    """Saved is once, refused is never, and unknown is at most once, also if another client sends it
    again."""
    if not h.final:
        return
    most = collections.Counter()
    for found in [marks(view.found) for view in views(h)] + [
        marks(row) for (table, _), row in h.final.rows.items() if table == "apps"
    ]:
        most |= collections.Counter(found)
    for number, calls in by("id", h.all["app-write"]).items():
        outcomes, times = (
            [call.outcome for call in calls],
            at_the_end(h, calls[0].row).get(number, 0),
        )
        promise = "C1" if outcomes == ["saved"] else "C2"
        j.judged[promise] += 1
        allowed = {1} if "saved" in outcomes else {0} if "refused" in outcomes else {0, 1}
        if (
            times not in allowed
            or most[number] != times
            or {"saved", "refused"} <= set(outcomes)
            or (times and calls[0].row == "none")
        ):
            j.broke(
                promise,
                f"{name(calls[0])} ended as {outcomes}, but counts {times} times at the end, and "
                f"{most[number]} times at most",
            )
        for call in calls:
            j.judged["C6"] += call.client == "verbs"
            if call.outcome.startswith("exit"):
                j.broke("C6", f"{name(call)} ended with {call.outcome}: {call.said}")
            if call.outcome == "unknown" and not call.key:
                j.broke("C2", f"{name(call)} is unknown, and has no key: {call.said}")
            if call.outcome == "expired" and call.t1 - calls[0].t0 < h.run.settings["remember"] - 1:
                j.broke("C8", f"{name(call)} expired early: {call.said}")


def app_sessions(j, h):
    """A read or an event has all that the calls and events of its session had written or shown
    before it began."""
    saved = by("session", [call for call in h.all["app-write"] if call.outcome == "saved"])
    for session, seen in by("session", views(h)).items():
        ended, n, newest, had = (
            sorted(seen + saved[session], key=lambda call: call.t1),
            0,
            [],
            collections.defaultdict(set),
        )
        for view in sorted(seen, key=lambda view: view.t0):
            while ended[n].t1 < view.t0:
                earlier, n = ended[n], n + 1
                had[earlier.row] |= set(marks(earlier.found)) if earlier.version else {earlier.id}
                if earlier.version:
                    newest = [v for v in newest if not covers(earlier.version, v)] + [
                        earlier.version
                    ]
            promise = "C9" if view.e == "app-event" else "C1" if view.client == "verbs" else "C7"
            j.judged[promise] += 1
            if lacking := had[view.row] - set(marks(view.found)):
                j.broke(promise, f"{name(view)} lacks the writes {lacking}, which its session had")
            elif any(view.version["tide"] < v["tide"] for v in newest):
                j.broke(promise, f"{name(view)} is at {view.version}, after {newest}")


def app_versions(j, h):
    """The version that a client reports says exactly which writes its answer has."""
    saved = by("row", [call for call in h.all["app-write"] if call.saved])
    for view in views(h):
        for call in saved[view.row]:
            j.judged["D4"] += 1
            log, v = call.saved["log"], view.version
            is_in = log < v["next_log"] and v["logs"].get(str(log), INF) >= call.saved["seq"]
            if is_in != (call.id in marks(view.found)):
                what = f"{name(view)} at {v}, {'lacks' if is_in else 'has'} write {call.id}"
                j.broke("D4", f"{what}, saved as {call.saved}", how="a client")


def app_failovers(j, h):
    for call in h.all["app-read"] + h.all["app-write"]:
        if call.client != "verbs" and call.retry_for:
            j.timed(
                "C7",
                call.t0,
                call.t1,
                call.retry_for + SLACK,
                lambda: f"{name(call)} outlasted its retry_for of {call.retry_for} s",
            )
        healthy = [node for node in call.nodes if h.settled(node, call.t0, call.t1)]
        if call.retry_for >= 15 and healthy:
            j.judged["C3"] += 1
            if call.said and "no_such_row" not in call.said and "add --session" not in call.said:
                j.broke("C3", f"{name(call)} failed although {healthy} had no fault: {call.said}")


def app_watches(j, h):
    for session, events in by("session", h.all["app-event"]).items():
        since = max((e.t1 for e in events if e.type in ("start", "reset")), default=INF)
        if since == INF or events[-1].type == "end":
            j.broke(
                "C5", f"the watch of the session {session} never began, or ended: {events[-1].said}"
            )
        heard = {number for e in events for number in marks(e.found)}
        for call in h.all["app-write"] if h.final else []:
            if call.t0 > since and not call.resent and call.id in at_the_end(h, call.row):
                j.judged["C5"] += 1
                if call.id not in heard:
                    j.broke(
                        "C5",
                        f"the watch of the session {session} never heard of {name(call)} after "
                        f"its last start or reset at {since:.2f}",
                    )


CHECKS = [app_outcomes, app_sessions, app_versions, app_failovers, app_watches]
