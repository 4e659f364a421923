"""The checks of what the answers to reads and writes contain."""

import collections
import itertools
import json

import history
import rows
from history import (
    INF,
    covers,
    decision,
    is_strong,
    marks,
    name,
    told,
)


def shapes(j, h):
    j.judged["B6"] += len(h.reads)
    for r in h.unversioned:
        j.broke("B6", f"{name(r)} has no version")
    for view in h.views:
        listed = [
            (row["table"], row["key"])
            for row in (view.found or (view.kind == "scan" and view.answer["rows"]) or [])
        ]
        j.judged["D15"] += bool(listed)
        if any(a >= b for a, b in itertools.pairwise(listed)):
            j.broke("D15", f"{name(view)} is out of order, or has a row twice")
        for (table, key), row in view.rows.items():
            if row and (row["table"], row["key"]) != (table, key):
                j.broke("D15", f"{name(view)} gives {row['key']} for {key}")
            if key.endswith("~") and (
                not row or row["registers"] != {"pad": rows.pad(key[:-1])} or row["counters"]
            ):
                j.broke("D15", f"{name(view)} has {row} for {key}, which nobody changed")
    for call in h.all["read"] + h.copies + h.all["stream"]:
        if call.status in (0, 200) or h.is_token_too_new(call):
            continue
        if told(call) == "corrupt" and h.all["loss"]:
            j.broke(
                "O5", f"{name(call)} got {call.answer}", how="a call failed for one lost object"
            )
        elif (
            told(call) in ("invalid", "corrupt")
            or call.status not in (409, 410, 422, 429, 503, 504)
            or (call.e == "copy" and "outcome" not in call.answer)
        ):
            j.broke(
                "L6",
                f"{name(call)} got {call.status} {call.answer}",
                how=f"an unexpected {told(call)}",
            )


def ledgers(j, h):
    """Rows that are never deleted show each write once if the version includes it, and otherwise
    not at all."""
    j.first_shown = first_shown = {}  # for each write of unknown outcome, the oldest view with it
    for view in h.views:
        included = {}
        for (table, key), row in view.rows.items():
            if not (table in ("mirror", "notes") or key.endswith("/l")):
                continue
            j.judged["B2"] += 1
            shown = marks(row)
            mine = (
                [h.writes[int(key.split("/")[1])]]
                if table == "notes"
                else h.groups.get(key.split("/")[0], [])
            )
            if table != "notes":
                if not row:
                    j.broke("B2", f"{name(view)} lacks the imported row {key}")
                    continue
                if row["counters"].get("sum") != sum(
                    rows.amount(n) * times for n, times in shown.items()
                ):
                    j.broke("D10", f"{name(view)} has a wrong sum in {key}")
                if included.setdefault(key.split("/")[0], shown) != shown:
                    j.broke("D5", f"{name(view)} has half of a write of group {key}")
            for stray in set(shown) - {w.id for w in mine}:
                j.broke("D2", f"{name(view)} has write {stray} in {key}, which it did not name")
            for w in mine:
                times = shown.get(w.id, 0)
                if times not in (0, 1):
                    j.broke(
                        "K8" if w.good_until else "K1" if w.key else "D1",
                        f"{name(view)} has write {w.id} {times} times",
                    )
                if times and w.fate == "never":
                    j.broke(
                        "K3" if w.impostor else "D2",
                        f"{name(view)} has write {w.id}, which got {[told(c) for c in w.copies]}",
                    )
                elif times and w.sent > view.t1:
                    j.broke("D2", f"{name(view)} has write {w.id} before it was sent")
                elif times and w.fate == "unknown":
                    if not w.landed and h.final:
                        j.broke("D1", f"{name(view)} has write {w.id}, which is gone at the end")
                    if view.version and (
                        w not in first_shown
                        or view.version["tide"] < first_shown[w].version["tide"]
                    ):
                        first_shown[w] = view
                elif w.fate == "saved" and view.version and bool(times) != h.has(view.front, w):
                    j.broke(
                        "D4" if times else "B2",
                        f"{name(view)} {'has' if times else 'lacks'} write {w.id}, saved as "
                        f"({w.log}, {w.seq}), at {view.version}",
                    )
        for (_, key), row in view.rows.items():
            if key.endswith("/m"):
                note_state(j, h, view, key[:-2], row, included.get(key[:-2]))
    for r in h.reads:  # a write of unknown outcome stays, once a version has it
        for (_, key), row in r.rows.items():
            for w in h.groups.get(key[:-2], []) if key.endswith("/l") else []:
                if (
                    w in first_shown
                    and w.id not in marks(row)
                    and covers(r.version, first_shown[w].version)
                ):
                    j.broke(
                        "D1",
                        f"{name(r)} lacks write {w.id}, which {name(first_shown[w])} had at an "
                        "older version",
                    )


def writes_included(j, h, view, group, ledger=None):
    """The writes to the group's contested row that the view includes, if that is certain."""
    writes = [w for w in h.groups.get(group, []) if w.action]
    if ledger is not None:
        return frozenset(w for w in writes if w.id in ledger)
    unplaced = [
        w for w in writes if w.fate != "saved" and w.sent < view.t1 and (w.landed or not h.final)
    ]
    witnesses = map(j.first_shown.get, unplaced)
    if view.version and all(it and covers(view.version, it.version) for it in witnesses):
        return frozenset(w for w in writes if h.has(view.front, w) or w in unplaced)


def note_state(j, h, view, group, row, ledger):
    included = writes_included(j, h, view, group, ledger)
    if included is None:
        return
    j.judged["B7"] += 1
    known, witness = j.states.setdefault((group, included), (row, view))
    if known != row:
        j.broke(
            "B7", f"{name(view)} has {row}, but {name(witness)} had {known} with the same writes"
        )


def same_version(j, h):
    answers = {}
    for r in h.views:
        if not r.version:
            continue
        version = json.dumps(r.version, sort_keys=True)
        for row, value in (
            {"the digest": (r.answer["digest"], r.answer["rows"])} if r.kind == "digest" else r.rows
        ).items():
            known, witness = answers.setdefault((version, row), (value, r))
            j.judged["D3"] += witness is not r
            if known != value:
                j.broke("D3", f"{name(r)} and {name(witness)} differ in {row} at {version}")


def deletes(j, h):
    """A change shows exactly if it saw every delete. Where the record leaves that open, all views
    must at least agree on it."""
    j.saw = collections.defaultdict(set)
    for (group, included), (row, view) in j.states.items():
        shown, gone = marks(row), [w for w in included if w.action == "delete"]
        if (
            (row and not shown)
            or set(shown) - {w.id for w in included if w.action == "change"}
            or set(shown.values()) - {1}
        ):
            j.broke(
                "D5",
                f"{name(view)} has {row}, but only the writes {sorted(w.id for w in included)}",
            )
        for w, d in itertools.product([w for w in included if w.id in shown], gone):
            j.judged["B8"] += 1
            j.saw[w].add(d)
            if h.cannot_have_seen(w, d):
                j.broke(
                    "B8",
                    f"{name(view)} has write {w.id} in {group}/m, which cannot have seen the "
                    f"delete {d.id}",
                )
    for (group, included), (row, view) in j.states.items():
        shown, gone = marks(row), [w for w in included if w.action == "delete"]
        for w in included:
            if w.action != "change" or w.id in shown:
                continue
            j.judged["D12"] += 1
            reasons = {"B8" if d in j.saw[w] else h.why_seen(w.live, d) for d in gone}
            if None not in reasons:
                j.broke(
                    max(reasons, key=["D12", "B8", "D6", "U2"].index, default="B2"),
                    f"{name(view)} lacks write {w.id} in {group}/m, though it had seen every "
                    f"delete there, {[d.id for d in gone]}",
                )


def registers(j, h):
    won = {}

    def beats(a, b):
        return h.surely_saw(a, b) or h.is_stamped_later(a, b)

    for (group, included), (row, view) in j.states.items():
        if not row:
            continue
        rivals, value = (
            [w for w in included if w.id in marks(row) and w.register],
            row["registers"].get("r"),
        )
        winners = [
            w
            for w in rivals
            if (
                w.register == "unset"
                if value is None
                else w.register == "set" and value == {"id": w.id, "a": 0}
            )
        ]
        j.judged["D9"] += bool(rivals)
        if (rivals or value) and all(
            any(beats(other, w) for other in rivals if other is not w) for w in winners
        ):
            j.broke(
                "D9",
                f"{name(view)} has r = {value} in {group}/m, after "
                f"{[(w.id, w.register, w.sent, w.acked) for w in rivals]}",
            )
        for w, other in itertools.product(winners if value else [], rivals):
            won[w, other] = view
            if other is not w and (other, w) in won:
                j.broke(
                    "D9",
                    f"write {w.id} beats {other.id} in {name(view)}, but loses in "
                    f"{name(won[other, w])}",
                )


def sets(j, h):
    for (group, included), (row, view) in j.states.items():
        if not row:
            continue
        members = row["sets"].get("s")
        if members is not None and (not members or members != sorted(set(members))):
            j.broke("D11", f"{name(view)} has the set {members}")
        for member in rows.MEMBERS:
            adds, removes = (
                [w for w in included if w.id in marks(row) and (w.set, w.member) == (kind, member)]
                for kind in ("add", "remove")
            )
            j.judged["D11"] += bool(adds)
            there = member in (members or [])
            if (
                all(any(h.surely_saw(r, a) for r in removes) for a in adds)
                if there
                else any(all(h.cannot_have_seen(r, a) for r in removes) for a in adds)
            ):
                j.broke(
                    "D11",
                    f"{name(view)} {'has' if there else 'lacks'} {member} in {group}/m, after "
                    f"adds {[w.id for w in adds]} and removes {[w.id for w in removes]}",
                )


def if_exists(j, h):
    for (group, _included), (row, view) in j.states.items():
        if row and all(h.writes[n].if_exists for n in marks(row) if n in h.writes):
            j.broke(
                "D13",
                f"{name(view)} has the row {group}/m, made only by writes with if_exists: "
                f"{list(marks(row))}",
            )
    for w in h.writes.values():
        no = next((c for c in w.copies if c.status == 409), None)
        if not no:
            continue
        j.judged["K5" if w.key else "D13"] += 1
        if not w.if_exists:
            j.broke("D13", f"{name(no)} got no_such_row without if_exists")
            continue
        gone = [
            d
            for d in h.groups[w.group]
            if d.action == "delete" and d.fate != "never" and d.sent < no.t1
        ]
        for maker in h.groups[w.group]:
            if (
                maker.action != "change"
                or maker.fate != "saved"
                or not all(d in j.saw[maker] for d in gone)
            ):
                continue
            why = (
                "K5"
                if w.key and maker.acked < w.sent
                else h.why_seen(
                    [c for c in w.copies if c.sent is not None and c.t0 <= no.t1], maker
                )
            )
            if why:
                j.broke(
                    "D13" if why == "D12" else why,
                    f"{name(no)} got no_such_row, though write {maker.id} had made the row by "
                    f"{maker.acked:.2f}",
                )
                break


def row_deleted(j, h):
    """A strong write gets this only for a delete that came after its arrival. Any other needs
    a dated key, and a delete or an expiry two seconds after the time in that."""
    for no in h.copies:
        if decision(no) != "row_deleted":
            continue
        j.judged["D22"] += 1
        w = no.write
        pulled = [c for c in w.copies if c.sent is not None and c.t0 < no.t1 and is_strong(c)]
        gone = [
            d
            for d in h.groups[w.group]
            if d.action == "delete"
            and d.fate != "never"
            and (d.landed or not h.final)
            and d.sent < no.t1
        ]
        raced = any(
            h.why_seen([c], d) in (None, "D6") and (h.wrong_clocks or d.acked > c.t0)
            for c in pulled
            for d in gone
        )
        due = w.lease and any(
            o.lease == w.lease and (o.deadline or INF) < h.run.wall + no.t1
            for o in h.writes.values()
        )
        is_dated = (w.key or "").startswith("tidemark:")
        delayed = is_dated and any(
            not h.token_covers(c, d) and (h.wrong_clocks or h.run.wall + d.acked >= w.born + 2)
            for c in w.copies
            if c.sent is not None and c.t0 < no.t1
            for d in gone
        )
        has_cause = (
            raced
            or delayed
            or ((pulled or (is_dated and h.run.wall + no.t1 >= w.born + 2)) and due)
        )
        if no.status != 422 or not history.refused(no) or not has_cause:
            j.broke(
                "D22",
                f"{name(no)} got row_deleted, with the deletes "
                f"{[(d.id, d.sent, d.acked) for d in gone]}",
            )


def keys(j, h):
    for w in h.writes.values():
        if not w.key:
            continue
        j.judged["K3" if w.impostor else "K2"] += len(w.copies) > 1 or bool(w.impostor)
        decided = list(filter(decision, w.copies))
        if w.impostor and decided:
            j.broke("K3", f"{name(decided[0])} reused a key, and got {decided[0].status}")
        if (
            len(set(map(decision, decided))) > 1
            or sum(not c.answer.get("replayed") for c in decided) > 1
        ):
            j.broke(
                "K2",
                f"write {w.id} got "
                f"{[(c.node, c.t1, decision(c), c.answer.get('replayed')) for c in decided]}",
            )
        for c in w.copies:
            if c.status == 422 and not decision(c) and not w.impostor:
                j.broke("K3", f"{name(c)} got key_reused for the same write")
            if w.good_until:
                j.judged["K8"] += c is not w.copies[0] or bool(w.impostor)
                if c.status == 410:
                    j.broke("K8", f"{name(c)} got key_expired for a plain key")
                continue
            j.judged["K4"] += c.status == 410
            if c.status == 410 and h.run.wall + c.t1 < w.born + h.run.settings["remember"] - 0.1:
                j.broke(
                    "K4",
                    f"{name(c)} got key_expired {h.run.wall + c.t1 - w.born:.1f} s after its birth",
                )


CHECKS = [shapes, ledgers, same_version, deletes, registers, sets, if_exists, row_deleted, keys]
