"""The checks of deadlines and of errors."""

import bisect
import collections
import itertools

import history
from history import (
    DEADLINE,
    INF,
    SLACK,
    STILL_REACHABLE,
    name,
    told,
)


def most_objects(settings):
    return 400 + 50 * (settings["keep"] + 2 * settings["snapshot-every"])


def cuts_of(h, node, *only):
    return [
        f
        for f in h.faults[node] + h.faults["all"]
        if f.kind in ("store-down", "store-frozen") or (f.kind == "cut" and f.only in only)
    ]


def process_faults(h, node, t0, t1):
    return [f for f in h.faults_on(node, t0, t1) if f.kind in ("kill", "term", "freeze")]


def cut_off(j, h):
    for c in h.copies:
        for cut in cuts_of(h, c.node, None, "writes"):
            if not (cut.since < c.t0 and c.t1 < cut.until):
                continue
            j.judged["B1"] += 1
            if c.status == 200 and not any(
                other.t0 < cut.since or other.node != c.node for other in c.write.live
            ):
                j.broke("B1", f"{name(c)} was saved while nothing could reach the bucket")
            if (
                c.t0 > cut.since + 5 + SLACK
                and not process_faults(h, c.node, cut.t0, c.t1)
                and not (c.hung_up and c.t1 - c.t0 < 5)
            ):
                j.judged["B5"] += 1
                if not history.refused(c) and not c.answer.get("replayed"):
                    j.broke(
                        "B5",
                        f"{name(c)} got {told(c)}, {c.answer.get('outcome')}, "
                        f"{c.t0 - cut.since:.1f} s into a cut of {cut.only or 'everything'}",
                    )
    for r in h.all["read"] + h.all["ready"]:
        for cut in cuts_of(h, r.node, None, "writes" if r.e == "ready" else "reads"):
            if not (cut.since + 1 + SLACK < r.t0 and r.t1 < cut.until) or process_faults(
                h, r.node, cut.t0, r.t1
            ):
                continue
            if r.e == "ready":
                j.judged["L10"] += 1
                if (
                    r.status == 200
                    and r.t0 > cut.since + 5 + SLACK
                    and any(w.t0 < cut.since and r.t0 < w.t1 for w in h.all["writing"])
                ):
                    j.broke(
                        "L10",
                        f"{r.node} is ready at {r.t0:.1f}, {r.t0 - cut.since:.1f} s into a cut of "
                        f"{cut.only or 'everything'}",
                    )
                continue
            j.judged["L1"] += 1
            if r.status == 200 and r.pull != "none" and not r.answer.get("stale"):
                j.broke("L1", f"{name(r)} is not stale, {r.t0 - cut.since:.1f} s into a cut")
            if (
                r.status != 200
                and r.probe
                and h.run.sizes[r.node] == "all"
                and h.settled(r.node, cut.t0, cut.t0 - 0.001)
            ):
                j.broke(
                    "L1",
                    f"{name(r)} got {told(r)} from a replica that holds every row, "
                    f"{r.t0 - cut.since:.1f} s into a cut",
                )


def held_up(j, h):
    for w in h.writes.values():
        if len(w.live) != 1:
            continue
        c = w.live[0]
        for f in h.faults[c.node]:
            if (
                f.kind == "freeze"
                and not f.still_runs
                and f.until - f.since > 2 + SLACK
                and f.since + 0.1 < c.t0
                and c.sent < f.until - 0.1
            ):
                j.judged["D14"] += 1
                if w.landed:
                    j.broke(
                        "D14",
                        f"{name(c)} waited in a socket during the freeze of "
                        f"{f.since:.2f}-{f.until:.2f}, got {told(c)}, and took effect",
                    )


def convergence(j, h):
    """The clock starts when the last write is sent or saved, or with the end of the last fault of a
    replica or the store. No compactor's fault moves it."""
    for quiet in h.all["quiet"]:
        troubles = [
            f for f in h.all["fault"] if f.target[0] != "c" and f.kind not in STILL_REACHABLE
        ]
        began = max(
            [c.t1 if c.status == 200 else c.t0 for c in h.copies if c.t0 < quiet.t0]
            + [f.t1 for f in troubles if f.t1 <= quiet.t0 + 0.01]
        )
        digests = [r for r in h.reads if r.kind == "digest" and quiet.t0 < r.t0 < quiet.t1]
        for node in h.replicas:
            if any(
                f.target == node and f.t0 < quiet.t1 and f.t1 > quiet.t0 + 0.01 for f in troubles
            ):
                continue
            mine = [r for r in h.all["read"] if r.node == node and began < r.t1 and r.t0 < quiet.t1]
            behind = max(
                (
                    r.t0
                    for r in mine
                    if r.front is not None and r.missing and r.missing.acked <= began
                ),
                default=-INF,
            )
            done = min((r.t1 for r in mine if r.front is not None and r.t0 > behind), default=None)

            def what():
                got = collections.Counter(
                    "an old version" if r.status == 200 else told(r)
                    for r in mine
                    if began + DEADLINE - 1 < r.t1 < (done or INF)
                )
                return (
                    f"until {node} showed every saved "
                    f"write{'' if done else ', which it never did'}; at the end it gave "
                    f"{dict(got)}"
                )

            j.timed("B9", began, done or quiet.t1, DEADLINE, what)
        for r in h.all["read"]:
            if (
                r.kind == "digest"
                and quiet.t0 < r.t0 < quiet.t1
                and r.status != 200
                and not h.faults_on(r.node, r.t0, r.t1, STILL_REACHABLE)
            ):
                j.broke("B9", f"{name(r)} got {told(r)}")
        if not h.run.expire and len({r.answer["digest"] for r in digests}) > 1:
            j.broke(
                "B9",
                f"the digests differ at {digests[0].t0:.1f}, {digests[0].t0 - began:.1f} s after "
                f"the writes stopped: {[(r.node, r.answer['digest'][:6]) for r in digests]}",
            )
    final = {r.node: r.answer["digest"] for r in h.reads if r.final}
    if len(final) < len(h.replicas) or (len(set(final.values())) > 1 and "E2" not in j.broken):
        j.broke("B9", f"the final digests are {final}")


def visibility(j, h):
    for node in h.replicas:
        waits = {}  # when a wait began -> the last read that still lacked that write
        for r in h.reads:
            if r.node == node and r.probe and r.missing and r.missing.acked < r.t0:
                waits[max(r.missing.acked, h.clear_since(node, r.t0))] = r
        for began, r in waits.items():
            j.timed(
                "B10",
                began,
                r.t0,
                DEADLINE,
                lambda: f"{name(r)}, stale={r.answer['stale']}, lacks write {r.missing.id}",
            )


def saving(j, h):
    """No replica goes 10 s without saving a plain write while it runs, can reach the bucket, and is
    sent them."""
    for node, period in itertools.product(h.replicas, h.all["writing"]):
        probes = [
            c for c in h.copies if c.node == node and c.write.probe and period.t0 < c.t0 < period.t1
        ]
        saves = sorted(c.t1 for c in probes if c.status == 200)
        for end in (
            saves
            + [period.t1]
            + [f.t0 - 0.001 for f in h.faults_on(node, period.t0, period.t1, STILL_REACHABLE)]
        ):
            end, n = min(end, period.t1), bisect.bisect_left(saves, min(end, period.t1))
            began = max(period.t0, h.clear_since(node, end), saves[n - 1] if n else 0)
            j.timed(
                "L2",
                began,
                end,
                DEADLINE,
                lambda: (
                    f"{node} saved nothing, and gave "
                    f"{dict(collections.Counter(told(c) for c in probes if began < c.t0 < end))}"
                ),
            )


def timeouts(j, h):
    for call in h.all["read"] + h.copies:
        if (
            call.kind != "digest"
            and call.sent is not None
            and call.t1 - call.sent > 4
            and not process_faults(h, call.node, call.t0, call.t1)
        ):
            j.timed("L5", call.sent, call.t1, 5 + SLACK, lambda: f"{name(call)} got {told(call)}")


# It waits 3 s by design.
def resent_to_a_stranger(call):
    return call.e == "copy" and "@" in (call.write.key or "") and len(call.write.copies) > 1


def throttling(h, call):
    for f in h.faults_on(None, call.t0 - 15, call.t1):
        if f.kind == "mirror" and (f.what == "throttled" or "unavailable" in f.what):
            return "one place throttling"
    return "no throttling"


def is_flooded(h, call):
    """A defence may take 3 s to let go."""
    return any(call.node in it.nodes for it in h.all["flood"]) and any(
        f.kind == "flood" for f in h.faults_on("all", call.t0 - 3, call.t1)
    )


def needless_errors(j, h):
    """A replica that nothing was done to may make a call wait for a takeover, or shed load. It may
    not claim a trouble that it does not have."""
    for call in h.all["read"] + h.copies:
        j.judged["L6"] += 1
        if call.status == 429 and is_flooded(h, call):
            continue
        if call.status == 429 and (
            call.e == "copy"
            or (h.run.latency == "standard" and h.settled(call.node, call.t0, call.t1))
        ):
            j.broke(
                "L9",
                f"{name(call)} got 429 under a light load: {call.answer.get('detail')}",
                how="a write" if call.e == "copy" else f"a read, with {throttling(h, call)}",
            )
        if call.status not in (503, 504) or not h.settled(call.node, call.t0, call.t1):
            continue
        keyed = (
            f" ({'keyed, ' if call.write.key else ''}{call.pull}, copy "
            f"{call.write.copies.index(call) + 1})"
            if call.e == "copy"
            else ""
        )
        evidence = (
            f"{name(call)}{keyed} got {told(call)} from a healthy {h.run.sizes[call.node]} "
            f"replica: {call.answer.get('detail')}"
        )
        calm = all(h.settled(node, call.t0, call.t1) for node in [*h.replicas, "c0", "c1"])
        calm &= not h.gatherer_lost_its_place(call.t0, call.t1)
        how = (
            f"{told(call)} for a "
            f"{'read' if call.e == 'read' else 'keyed write' if call.write.key else 'write'}"
            + ", with no fault anywhere"
            * calm
        )
        if call.e == "copy" and call.write.probe:
            j.broke("K6", evidence, how=how)
        elif calm and told(call) == "timeout" and resent_to_a_stranger(call):
            j.broke("K7", evidence, how=how)
        elif calm or told(call) in ("not_ready", "bucket_unreachable", "unavailable"):
            j.broke("L6", evidence, how=how)


def streams(j, h):
    for s in h.all["stream"]:
        if s.status != 200 or process_faults(h, s.node, s.t0, s.t1):
            continue
        for t0, t1 in itertools.pairwise([s.opened, *s.heard, s.t1]):
            j.timed(
                "W4",
                t0,
                t1,
                5 + SLACK,
                lambda: f"a stream of watch {s.watcher} on {s.node} was silent, and did not end",
            )
        for cut in cuts_of(h, s.node, None, "reads"):
            if min(s.t1, cut.until) > max(cut.since + 5 + SLACK, s.opened):
                j.broke(
                    "W4",
                    f"a stream of watch {s.watcher} on {s.node} was open from {s.opened:.1f} to "
                    f"{s.t1:.1f}, in the cut of {cut.since:.1f}-{cut.until:.1f}",
                )


def was_denied_a_mirror(h, crash):
    """A starting process exits if a mirror denies it access, unless it is vouched for."""
    starts = [s.t for s in h.lives.values() if s.node == crash.node and s.t < crash.t]
    start = max(starts, default=0)
    return (
        crash.node not in (h.run.vouched or ())
        and "AccessDenied" in crash.why
        and "add --allow-silent-mirror" in crash.why
        and not any(r.node == crash.node and start < r.t1 < crash.t for r in h.reads)
        and any(f.what == {"denied": 1.0} for f in h.faults_on(None, start, crash.t))
    )


def processes(j, h):
    j.judged["L7"] += len(h.lives)
    for crash in h.all["crash"]:
        if not was_denied_a_mirror(h, crash):
            j.broke("L7", f"{crash.node} at {crash.t:.1f}: {crash.why}")
    for f in h.all["fault"]:
        if (
            f.kind != "term"
            or f.target not in h.replicas
            or not h.settled(f.target, f.t0 - 0.001, f.t0 - 0.001)
            or len(h.faults_on(f.target, f.t0, f.since)) > 1
        ):
            continue
        for c in h.copies:
            if (
                c.node == f.target
                and c.write.probe
                and c.sent is not None
                and c.sent < f.t0 - 0.05
                and c.t1 > f.t0
            ):
                j.judged["L8"] += 1
                if c.status != 200:
                    j.broke(
                        "L8",
                        f"{name(c)} was in hand at the SIGTERM of {f.t0:.2f}, and got {told(c)}",
                    )


def bounded(j, h):
    for last in h.all["bucket"][-1:]:
        j.judged["B11"] += 1
        if last.objects > most_objects(h.run.settings):
            j.broke("B11", f"the bucket still has {last.objects} objects at {last.t:.0f}")


CHECKS = [
    cut_off,
    held_up,
    convergence,
    visibility,
    saving,
    timeouts,
    needless_errors,
    streams,
    processes,
    bounded,
]
