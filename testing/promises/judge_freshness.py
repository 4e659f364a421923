"""The checks of how new the answers are."""

import bisect
import collections
import itertools

import judge_repairs
import rows
from history import (
    INF,
    SLACK,
    marks,
    name,
)


def sessions(j, h):
    tides, unknowns = {}, collections.defaultdict(dict)
    for r in h.reads_before_a_loss:
        j.judged["B4"] += bool(r.session)
        j.judged["B3"] += bool(r.session)
        j.judged["D8"] += 1
        for promise, before, what in (
            ("B3", r.had_written, "the session had written"),
            ("B4", r.had_read, "the session had read"),
            ("D8", r.had_shown, "this replica had shown"),
        ):
            lacking = [
                (log, seqs[have])
                for log, seqs, have, had in zip(h.logs, h.seqs, r.front, before, strict=False)
                if have < had
            ]
            if lacking:
                j.broke(promise, f"{name(r)} lacks (log, seq) {lacking}, which {what}")
        if not r.session:
            continue
        if r.version["tide"] < tides.get(r.session, 0):
            j.broke(
                "B4", f"{name(r)} went back from tide {tides[r.session]} to {r.version['tide']}"
            )
        tides[r.session] = r.version["tide"]
        for key, row in r.rows.items():
            if not key[1].endswith("/l"):
                continue
            if lost := unknowns[r.session].get(key, set()) - set(marks(row)):
                j.broke("B4", f"{name(r)} no longer has the writes {lost}")
            unknowns[r.session][key] = set(marks(row))


def strong(j, h):
    for r in h.reads_before_a_loss:
        j.judged["D6"] += r.pull == "strong"
        if r.pull == "strong" and r.missing and r.missing.acked < r.t0:
            j.broke(
                "D6",
                f"{name(r)} lacks write {r.missing.id}, saved at {r.missing.acked:.2f}",
                how="the store had lost it with its carrier"
                * judge_repairs.is_given_up(h, r.missing),
            )


def comebacks(j, h):
    for (node, life), start in h.lives.items():
        if life == 1 or node not in h.replicas:
            continue
        j.judged["U2"] += 1
        behind = [r for r in h.reads_of[node, life] if r.missing and r.missing.acked < start.t]
        if behind:
            r = behind[0]
            j.broke(
                "U2",
                f"{node} started at {start.t:.2f} ({start.disk} disk), and gave {len(behind)} "
                "answers that lack writes saved before that. The first, "
                f"{name(r)} with stale={r.answer['stale']}, lacks write {r.missing.id}, saved at "
                f"{r.missing.acked:.2f}",
                start.t - r.missing.acked,
            )


def staleness(j, h):
    ordered = sorted(h.reads, key=lambda r: r.t1)
    ends, newest = (
        [r.t1 for r in ordered],
        list(itertools.accumulate((r.version["tide"] for r in ordered), max)),
    )
    for r in h.reads:
        if r.pull != "recent" or r.answer["stale"]:
            continue
        n = bisect.bisect_right(newest, r.version["tide"])
        if n < len(ends):
            j.timed(
                "D7",
                ends[n],
                r.t0,
                1 + SLACK,
                lambda: (
                    f"{name(r)} is not stale at tide {r.version['tide']}, age_ms "
                    f"{r.answer['age_ms']}, so long after a later one was shown"
                ),
            )


def short_vectors(j, h):
    for r in h.all["glance"]:
        if r.status != 200:
            continue
        tide, plus = r.answer["version"]["tide"], r.answer["version"].get("plus", {})
        for w in h.groups.get(r.group, []):
            is_own = w.fate == "saved" and plus.get(str(w.log), 0) >= w.seq
            if (times := is_own or h.tide_has(tide, w)) is None:
                continue
            j.judged["D4"] += 1
            for row in r.answer.get("rows") or [r.answer["row"]]:
                if marks(row).get(w.id, 0) != times:
                    j.broke(
                        "D4",
                        f"a read on {r.node} at {r.t0:.2f} has {row} at {r.answer['version']}, "
                        f"with write {w.id} saved as ({w.log}, {w.seq})",
                        how="a short vector",
                    )


def watches(j, h):
    j.judged["H3"] += sum(bool(h.run.history and s.resumed) for s in h.all["stream"])
    for watcher in h.all["watcher"]:
        events = [e for e in h.all["event"] if e.watcher == watcher.watcher]
        since = max((e.t1 for e in events if e.type in ("start", "reset")), default=INF)
        heard = collections.defaultdict(list)
        for e in events:
            if e.front is not None:
                heard[e.answer["table"], e.answer["key"]].append(e)
            if e.type == "reset" and h.run.history:
                j.broke("H3", f"{name(e)} is a reset, though its id is within the history")
            if (
                e.type == "reset"
                and e.resumed
                and h.run.settings["keep"] > 30
                and h.run.sizes[e.node] in ("all", "auto")
            ):
                j.judged["W3"] += 1
                if (
                    e.t1 - e.resumed["t"] < 5
                    and h.settled(e.node, e.resumed["t"] - 15, e.t1)
                    and h.settled(e.resumed["node"], e.resumed["t"], e.resumed["t"])
                ):
                    j.broke(
                        "W3",
                        f"{name(e)} is a reset, though its id came from {e.resumed['node']} at "
                        f"{e.resumed['t']:.2f} and both were healthy",
                    )

        def watched(row):
            return row[0] == watcher.table and row[1].startswith(watcher.prefix)

        for row in heard:
            if not watched(row):
                j.broke("W2", f"watch {watcher.watcher} heard of {row}")
            if len(shards := {e.shard for e in heard[row]}) > 1:
                j.broke("H3", f"the shards {shards} of watch {watcher.watcher} all heard of {row}")
            for a, b in itertools.pairwise(
                heard[row] if watcher.rows and row[1].endswith("/l") else []
            ):
                if lost := set(marks(a.answer["row"])) - set(marks(b.answer["row"])):
                    j.broke(
                        "B4",
                        f"{name(b)} lacks the writes {lost} to {row}, which {name(a)} had",
                        how="a watch, " + ("in one stream" if a.t0 == b.t0 else "after a resume"),
                    )
        for w in h.writes.values():
            if not (w.landed and w.sent > since and h.final):
                continue
            survives = w.id in marks(h.final.rows[rows.contested(w.group)])
            for row in filter(
                watched,
                [rows.ledger(w.group)]
                + [("notes", w.note)] * bool(w.note)
                + [rows.contested(w.group)] * survives,
            ):
                j.judged["W1"] += 1
                if not any(
                    h.has(e.front, w) if w.fate == "saved" else e.t1 > w.sent
                    for e in heard.get(row, [])
                ):
                    j.broke(
                        "W1",
                        f"watch {watcher.watcher} never heard of write {w.id} to {row}, sent at "
                        f"{w.sent:.2f}, after its last start or reset at {since:.2f}",
                    )
        for row, (*_, last) in heard.items():
            if (
                watcher.rows
                and h.final
                and last.t1 > since
                and last.answer["row"] != h.final.rows.get(row)
            ):
                j.broke("W1", f"{name(last)} was the last for {row}, which has changed since")


CHECKS = [sessions, strong, comebacks, staleness, short_vectors, watches]
