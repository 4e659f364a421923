#!/usr/bin/env python3
"""Checks a record against the promises in README.md: `judge.py FOLDER`. Each check calls `broke` with the id of a promise."""
import bisect, collections, itertools, json, sys
sys.dont_write_bytecode = True
import history, judge_apps, judge_repairs, rows
from history import DEADLINE, INF, SLACK, STILL_REACHABLE, covers, decision, is_strong, marks

MENDED = 70     # the compactor looks for lost files once a minute
CHECKS = []


def check(function): CHECKS.append(function); return function


def most_objects(settings): return 400 + 50 * (settings["keep"] + 2 * settings["snapshot-every"])


def name(view):
    if view.e == "dump": return f"{view.source} at {view.t0:.1f}"
    what = {"event": f"an event of watch {view.watcher}", "copy": f"write {view.id}"}.get(view.e, f"a {view.pull} {view.kind}")
    return f"{what} on {view.node} at {view.t0:.2f}-{view.t1:.2f}" + (f" in session {view.session}" if view.session else "")


def told(call): return call.answer.get("code") or ("no answer" if not call.status else call.status)


class Judge:
    def __init__(self, lines):
        self.h = history.History(lines)
        self.broken, self.judged, self.worst = collections.defaultdict(list), collections.Counter(), {}
        self.states = {}  # (group, the writes to its contested row that a view includes) -> (that row, the view)
        general = [same_version, sessions, strong, processes] if self.h.run.gives_up else CHECKS  # the others take every saved write to be there
        for each in general + judge_apps.CHECKS + judge_repairs.CHECKS: each(self, self.h)

    def broke(self, promise, evidence, weight=0, how=""):
        """The report shows the weightiest cases of each `how`, so that a known way to break a promise cannot hide a new one."""
        self.broken[promise].append((weight, how, evidence))

    def timed(self, promise, t0, t1, limit, what):
        """Judges one deadline. The recorder's own stalls are shown beside a miss, and never subtracted."""
        self.judged[promise] += 1
        self.worst[promise] = max(self.worst.get(promise, 0), t1 - t0)
        if t1 - t0 > limit:
            self.broke(promise, f"{t1 - t0:.1f} s, from {t0:.1f}: {what()} (the recorder stalled {self.h.stalled(t0, t1):.2f} s of that)", t1 - t0)


# What the answers contain

@check
def shapes(j, h):
    j.judged["B6"] += len(h.reads)
    for r in h.unversioned: j.broke("B6", f"{name(r)} has no version")
    for view in h.views:
        listed = [(row["table"], row["key"]) for row in (view.found or view.kind == "scan" and view.answer["rows"] or [])]
        j.judged["D15"] += bool(listed)
        if any(a >= b for a, b in itertools.pairwise(listed)): j.broke("D15", f"{name(view)} is out of order, or has a row twice")
        for (table, key), row in view.rows.items():
            if row and (row["table"], row["key"]) != (table, key): j.broke("D15", f"{name(view)} gives {row['key']} for {key}")
            if key.endswith("~") and (not row or row["registers"] != {"pad": rows.pad(key[:-1])} or row["counters"]):
                j.broke("D15", f"{name(view)} has {row} for {key}, which nobody changed")
    for call in h.all["read"] + h.copies + h.all["stream"]:
        if call.status in (0, 200): continue
        if told(call) == "corrupt" and h.all["loss"]: j.broke("O5", f"{name(call)} got {call.answer}", how="a call failed for one lost object")
        elif told(call) in ("invalid", "corrupt") or call.status not in (409, 410, 422, 429, 503, 504) or call.e == "copy" and "outcome" not in call.answer:
            j.broke("L6", f"{name(call)} got {call.status} {call.answer}", how=f"an unexpected {told(call)}")


@check
def ledgers(j, h):
    """Rows that are never deleted show each write once if the version includes it, and otherwise not at all."""
    first_shown = {}
    for view in h.views:
        included = {}
        for (table, key), row in view.rows.items():
            if not (table in ("mirror", "notes") or key.endswith("/l")): continue
            j.judged["B2"] += 1
            shown = marks(row)
            mine = [h.writes[int(key.split("/")[1])]] if table == "notes" else h.groups.get(key.split("/")[0], [])
            if table != "notes":
                if not row: j.broke("B2", f"{name(view)} lacks the imported row {key}"); continue
                if row["counters"].get("sum") != sum(rows.amount(n) * times for n, times in shown.items()): j.broke("D10", f"{name(view)} has a wrong sum in {key}")
                if included.setdefault(key.split("/")[0], shown) != shown: j.broke("D5", f"{name(view)} has half of a write of group {key}")
            for stray in set(shown) - {w.id for w in mine}: j.broke("D2", f"{name(view)} has write {stray} in {key}, which it did not name")
            for w in mine:
                times = shown.get(w.id, 0)
                if times not in (0, 1): j.broke("K8" if w.good_until else "K1" if w.key else "D1", f"{name(view)} has write {w.id} {times} times")
                if times and w.fate == "never":
                    j.broke("K3" if w.impostor else "D2", f"{name(view)} has write {w.id}, which got {[told(c) for c in w.copies]}")
                elif times and w.sent > view.t1: j.broke("D2", f"{name(view)} has write {w.id} before it was sent")
                elif times and w.fate == "unknown":
                    if not w.landed and h.final: j.broke("D1", f"{name(view)} has write {w.id}, which is gone at the end")
                    if view.version and (w not in first_shown or view.version["tide"] < first_shown[w].version["tide"]): first_shown[w] = view
                elif w.fate == "saved" and view.version and bool(times) != h.has(view.front, w):
                    j.broke("D4" if times else "B2", f"{name(view)} {'has' if times else 'lacks'} write {w.id}, saved as ({w.log}, {w.seq}), at {view.version}")
        for (table, key), row in view.rows.items():
            if key.endswith("/m"): note_state(j, h, view, key[:-2], row, included.get(key[:-2]))
    for r in h.reads:  # a write of unknown outcome stays, once a version has it
        for (table, key), row in r.rows.items():
            for w in h.groups.get(key[:-2], []) if key.endswith("/l") else []:
                if w in first_shown and w.id not in marks(row) and covers(r.version, first_shown[w].version):
                    j.broke("D1", f"{name(r)} lacks write {w.id}, which {name(first_shown[w])} had at an older version")


def note_state(j, h, view, group, row, ledger):
    writes = [w for w in h.groups.get(group, []) if w.action]
    if ledger is not None: included = frozenset(w for w in writes if w.id in ledger)
    elif not view.version or any(w.fate != "saved" and (w.landed or not h.final) for w in writes): return
    else: included = frozenset(w for w in writes if h.has(view.front, w))
    j.judged["B7"] += 1
    known, witness = j.states.setdefault((group, included), (row, view))
    if known != row: j.broke("B7", f"{name(view)} has {row}, but {name(witness)} had {known} with the same writes")


@check
def same_version(j, h):
    answers = {}
    for r in h.views:
        if not r.version: continue
        version = json.dumps(r.version, sort_keys=True)
        for row, value in ({"the digest": (r.answer["digest"], r.answer["rows"])} if r.kind == "digest" else r.rows).items():
            known, witness = answers.setdefault((version, row), (value, r))
            j.judged["D3"] += witness is not r
            if known != value: j.broke("D3", f"{name(r)} and {name(witness)} differ in {row} at {version}")


@check
def deletes(j, h):
    """A change shows exactly if it saw every delete. Where the record leaves that open, all views must at least agree on it."""
    j.saw = collections.defaultdict(set)
    for (group, included), (row, view) in j.states.items():
        shown, gone = marks(row), [w for w in included if w.action == "delete"]
        if row and not shown or set(shown) - {w.id for w in included if w.action == "change"} or set(shown.values()) - {1}:
            j.broke("D5", f"{name(view)} has {row}, but only the writes {sorted(w.id for w in included)}")
        for w, d in itertools.product([w for w in included if w.id in shown], gone):
            j.judged["B8"] += 1
            j.saw[w].add(d)
            if h.cannot_have_seen(w, d): j.broke("B8", f"{name(view)} has write {w.id} in {group}/m, which cannot have seen the delete {d.id}")
    for (group, included), (row, view) in j.states.items():
        shown, gone = marks(row), [w for w in included if w.action == "delete"]
        for w in included:
            if w.action != "change" or w.id in shown: continue
            j.judged["D12"] += 1
            reasons = {"B8" if d in j.saw[w] else h.why_seen(w.live, d) for d in gone}
            if None not in reasons:
                j.broke(max(reasons, key=["D12", "B8", "D6", "U2"].index, default="B2"),
                        f"{name(view)} lacks write {w.id} in {group}/m, though it had seen every delete there, {[d.id for d in gone]}")


@check
def registers(j, h):
    won = {}
    def beats(a, b): return h.surely_saw(a, b) or h.is_stamped_later(a, b)
    for (group, included), (row, view) in j.states.items():
        if not row: continue
        rivals, value = [w for w in included if w.id in marks(row) and w.register], row["registers"].get("r")
        winners = [w for w in rivals if (w.register == "unset" if value is None else w.register == "set" and value == {"id": w.id, "a": 0})]
        j.judged["D9"] += bool(rivals)
        if (rivals or value) and all(any(beats(other, w) for other in rivals if other is not w) for w in winners):
            j.broke("D9", f"{name(view)} has r = {value} in {group}/m, after {[(w.id, w.register, w.sent, w.acked) for w in rivals]}")
        for w, other in itertools.product(winners if value else [], rivals):
            won[w, other] = view
            if other is not w and (other, w) in won: j.broke("D9", f"write {w.id} beats {other.id} in {name(view)}, but loses in {name(won[other, w])}")


@check
def sets(j, h):
    for (group, included), (row, view) in j.states.items():
        if not row: continue
        members = row["sets"].get("s")
        if members is not None and (not members or members != sorted(set(members))): j.broke("D11", f"{name(view)} has the set {members}")
        for member in rows.MEMBERS:
            adds, removes = ([w for w in included if w.id in marks(row) and (w.set, w.member) == (kind, member)] for kind in ("add", "remove"))
            j.judged["D11"] += bool(adds)
            there = member in (members or [])
            if (all(any(h.surely_saw(r, a) for r in removes) for a in adds) if there else any(all(h.cannot_have_seen(r, a) for r in removes) for a in adds)):
                j.broke("D11", f"{name(view)} {'has' if there else 'lacks'} {member} in {group}/m, after adds {[w.id for w in adds]} and removes {[w.id for w in removes]}")


@check
def if_exists(j, h):
    for (group, included), (row, view) in j.states.items():
        if row and all(h.writes[n].if_exists for n in marks(row) if n in h.writes):
            j.broke("D13", f"{name(view)} has the row {group}/m, made only by writes with if_exists: {list(marks(row))}")
    for w in h.writes.values():
        no = next((c for c in w.copies if c.status == 409), None)
        if not no: continue
        j.judged["K5" if w.key else "D13"] += 1
        if not w.if_exists: j.broke("D13", f"{name(no)} got no_such_row without if_exists"); continue
        gone = [d for d in h.groups[w.group] if d.action == "delete" and d.fate != "never" and d.sent < no.t1]
        for maker in h.groups[w.group]:
            if maker.action != "change" or maker.fate != "saved" or not all(d in j.saw[maker] for d in gone): continue
            why = "K5" if w.key and maker.acked < w.sent else h.why_seen([c for c in w.copies if c.sent is not None and c.t0 <= no.t1], maker)
            if why: j.broke("D13" if why == "D12" else why, f"{name(no)} got no_such_row, though write {maker.id} had made the row by {maker.acked:.2f}"); break


@check
def row_deleted(j, h):
    """Only a strong write gets this answer, and only for a delete that came after its arrival."""
    for no in h.copies:
        if decision(no) != "row_deleted": continue
        j.judged["D22"] += 1
        w = no.write
        pulled = [c for c in w.copies if c.sent is not None and c.t0 < no.t1 and is_strong(c)]
        gone = [d for d in h.groups[w.group] if d.action == "delete" and d.fate != "never" and (d.landed or not h.final) and d.sent < no.t1]
        raced = any(h.why_seen([c], d) in (None, "D6") and (h.wrong_clocks or d.acked > c.t0) for c in pulled for d in gone)
        due = w.lease and any(o.lease == w.lease and (o.deadline or INF) < h.run.wall + no.t1 for o in h.writes.values())
        if no.status != 422 or not history.refused(no) or not (raced or pulled and due):
            j.broke("D22", f"{name(no)} got row_deleted, with the deletes {[(d.id, d.sent, d.acked) for d in gone]}")


@check
def keys(j, h):
    for w in h.writes.values():
        if not w.key: continue
        j.judged["K3" if w.impostor else "K2"] += len(w.copies) > 1 or bool(w.impostor)
        decided = list(filter(decision, w.copies))
        if w.impostor and decided: j.broke("K3", f"{name(decided[0])} reused a key, and got {decided[0].status}")
        if len(set(map(decision, decided))) > 1 or sum(not c.answer.get("replayed") for c in decided) > 1:
            j.broke("K2", f"write {w.id} got {[(c.node, c.t1, decision(c), c.answer.get('replayed')) for c in decided]}")
        for c in w.copies:
            if c.status == 422 and not decision(c) and not w.impostor: j.broke("K3", f"{name(c)} got key_reused for the same write")
            if w.good_until:
                j.judged["K8"] += c is not w.copies[0] or bool(w.impostor)
                if c.status == 410: j.broke("K8", f"{name(c)} got key_expired for a plain key")
                continue
            j.judged["K4"] += c.status == 410
            if c.status == 410 and h.run.wall + c.t1 < w.born + h.run.settings["remember"] - 0.1:
                j.broke("K4", f"{name(c)} got key_expired {h.run.wall + c.t1 - w.born:.1f} s after its birth")


@check
def final_state(j, h):
    for dump in h.all["dump"]:
        if dump.final and dump.status != 0: j.broke("B9" if "scan" in dump.source else "O1", f"{dump.source} failed with no fault left: {dump.said}")
    for dump in h.dumps:
        if not dump.final: continue
        for w in h.writes.values():
            if w.fate == "saved" and w.id not in marks(dump.rows[rows.ledger(w.group)]): j.broke("B2", f"{name(dump)} lacks write {w.id}, saved at {w.acked}")
        for row in dump.rows.keys() | h.final.rows.keys():
            due = any((d.rows.get(row) or {}).get("registers", {}).get("_expires", INF) - h.run.wall <= max(dump.t1, h.final.t1) for d in (dump, h.final))
            if dump.rows.get(row) != h.final.rows.get(row) and not due: j.broke("B7", f"{name(dump)} and {name(h.final)} differ in {row}")


@check
def exports(j, h):
    for dump in h.dumps:
        j.judged["O1"] += 1
        for w in h.writes.values():
            if w.acked < dump.t0 and w.id not in marks(dump.rows[rows.ledger(w.group)]): j.broke("O1", f"{name(dump)} lacks write {w.id}, saved at {w.acked}")
    for run in h.all["verify"] + [d for d in h.all["dump"] if d.source == "export"]:
        j.judged["O3"] += run.e == "verify"
        if run.e == "verify" and named_losses(h, run): continue
        if run.status != 0 and not [f for f in h.faults["all"] if f.t0 <= run.t1 and f.t1 >= run.t0 and f.kind not in STILL_REACHABLE]:
            if run.e == "verify": j.broke("O3", f"verify at {run.t0:.1f}-{run.t1:.1f}, of a sound database, ended with {run.status}: {run.said}")
            elif run.status is None: j.broke("L7", f"the export at {run.t0:.1f} hung")


def named_losses(h, verify): return [loss for loss in h.all["loss"] if loss.t0 < verify.t1 and loss.key in verify.said]


@check
def losses(j, h):
    """Each lost object is put back, or is no longer needed. That nothing skipped it is shown by the other checks."""
    j.judged["O5"] += len(h.all["loss"])
    for last in h.all["verify"][-1:]:
        for loss in named_losses(h, last) if last.status != 0 else []:
            j.broke("O5", f"the {loss.kind} {loss.key}, lost at {loss.t1:.1f}, is still missing at {last.t0:.1f}: {last.said}", how="not put back")


@check
def leases(j, h):
    chains, safe = collections.defaultdict(list), {}
    for w in h.writes.values():
        if w.lease: chains[w.lease].append(w)
    for lease, chain in chains.items():  # the writes that were saved in time, and until when they keep the row
        kept, until = [], INF
        for w in chain:
            if w.fate != "saved" or w.acked >= until: break
            kept.append(w); until = w.deadline - h.run.wall if w.deadline else INF
        if kept: safe[lease] = kept, until
    for view in h.views:
        for (table, key), row in view.rows.items():
            kept, until = safe.get(key, ([], 0)) if table == "leases" else ([], 0)
            for w in kept if view.t1 < until else []:
                if not (h.has(view.front, w) if view.version else w.acked < view.t0): continue
                j.judged["E1"] += 1
                if marks(row).get(w.id) != 1: j.broke("E1", f"{name(view)} has {row} for lease {key}, which write {w.id} and its extensions kept until {until:.1f}")
    # A dead replica's last clock holds expiry back until its log is retired.
    retired = [f.since + h.run.settings["retire-after"] for f in h.all["fault"] if f.kind == "kill"]
    calm = max([f.t1 for f in h.all["fault"]] + [c.t1 for c in h.copies] + retired)
    if h.all["leases"] and "rows" not in h.all["leases"][-1].answer: j.broke("E2", "the last look at the due rows failed")
    for page in h.all["leases"]:
        due = [row["registers"]["_expires"] - h.run.wall for row in page.answer.get("rows", []) if "_expires" in row["registers"]]
        j.timed("E2", max(calm, min(due, default=0)), page.t0 if due else min(page.t0, calm + 60), 60, lambda: f"{len(due)} due rows are still there")


# How new the answers are

@check
def sessions(j, h):
    tides, unknowns = {}, collections.defaultdict(dict)
    for r in h.reads_before_a_loss:
        j.judged["B4"] += bool(r.session); j.judged["B3"] += bool(r.session); j.judged["D8"] += 1
        for promise, before, what in (("B3", r.had_written, "the session had written"), ("B4", r.had_read, "the session had read"), ("D8", r.had_shown, "this replica had shown")):
            lacking = [(log, seqs[have]) for log, seqs, have, had in zip(h.logs, h.seqs, r.front, before) if have < had]
            if lacking: j.broke(promise, f"{name(r)} lacks (log, seq) {lacking}, which {what}")
        if not r.session: continue
        if r.version["tide"] < tides.get(r.session, 0): j.broke("B4", f"{name(r)} went back from tide {tides[r.session]} to {r.version['tide']}")
        tides[r.session] = r.version["tide"]
        for key, row in r.rows.items():
            if not key[1].endswith("/l"): continue
            if lost := unknowns[r.session].get(key, set()) - set(marks(row)): j.broke("B4", f"{name(r)} no longer has the writes {lost}")
            unknowns[r.session][key] = set(marks(row))


@check
def strong(j, h):
    for r in h.reads_before_a_loss:
        j.judged["D6"] += r.pull == "strong"
        if r.pull == "strong" and r.missing and r.missing.acked < r.t0:
            j.broke("D6", f"{name(r)} lacks write {r.missing.id}, saved at {r.missing.acked:.2f}",
                    how="the store had lost it with its carrier" * judge_repairs.is_given_up(h, r.missing))


@check
def comebacks(j, h):
    for (node, life), start in h.lives.items():
        if life == 1 or node not in h.replicas: continue
        j.judged["U2"] += 1
        behind = [r for r in h.reads_of[node, life] if r.missing and r.missing.acked < start.t]
        if behind:
            r = behind[0]
            j.broke("U2", f"{node} started at {start.t:.2f} ({start.disk} disk), and gave {len(behind)} answers that lack writes saved before that. The first, "
                          f"{name(r)} with stale={r.answer['stale']}, lacks write {r.missing.id}, saved at {r.missing.acked:.2f}", start.t - r.missing.acked)


@check
def staleness(j, h):
    ordered = sorted(h.reads, key=lambda r: r.t1)
    ends, newest = [r.t1 for r in ordered], list(itertools.accumulate((r.version["tide"] for r in ordered), max))
    for r in h.reads:
        if r.pull != "recent" or r.answer["stale"]: continue
        n = bisect.bisect_right(newest, r.version["tide"])
        if n < len(ends): j.timed("D7", ends[n], r.t0, 1 + SLACK, lambda: f"{name(r)} is not stale at tide {r.version['tide']}, age_ms {r.answer['age_ms']}, so long after a later one was shown")


@check
def watches(j, h):
    for watcher in h.all["watcher"]:
        events = [e for e in h.all["event"] if e.watcher == watcher.watcher]
        since = max((e.t1 for e in events if e.type in ("start", "reset")), default=INF)
        heard = collections.defaultdict(list)
        for e in events:
            if e.front is not None: heard[e.answer["table"], e.answer["key"]].append(e)
            if e.type == "reset" and e.resumed and h.run.settings["keep"] > 30 and h.run.sizes[e.node] in ("all", "auto"):
                j.judged["W3"] += 1
                if e.t1 - e.resumed["t"] < 5 and h.settled(e.node, e.resumed["t"] - 15, e.t1) and h.settled(e.resumed["node"], e.resumed["t"], e.resumed["t"]):
                    j.broke("W3", f"{name(e)} is a reset, though its id came from {e.resumed['node']} at {e.resumed['t']:.2f} and both were healthy")
        def watched(row): return row[0] == watcher.table and row[1].startswith(watcher.prefix)
        for row in heard:
            if not watched(row): j.broke("W2", f"watch {watcher.watcher} heard of {row}")
            for a, b in itertools.pairwise(heard[row] if watcher.rows and row[1].endswith("/l") else []):
                if lost := set(marks(a.answer["row"])) - set(marks(b.answer["row"])):
                    j.broke("B4", f"{name(b)} lacks the writes {lost} to {row}, which {name(a)} had", how="a watch, " + ("in one stream" if a.t0 == b.t0 else "after a resume"))
        for w in h.writes.values():
            if not (w.landed and w.sent > since and h.final): continue
            survives = w.id in marks(h.final.rows[rows.contested(w.group)])
            for row in filter(watched, [rows.ledger(w.group)] + [("notes", w.note)] * bool(w.note) + [rows.contested(w.group)] * survives):
                j.judged["W1"] += 1
                if not any(h.has(e.front, w) if w.fate == "saved" else e.t1 > w.sent for e in heard.get(row, [])):
                    j.broke("W1", f"watch {watcher.watcher} never heard of write {w.id} to {row}, sent at {w.sent:.2f}, after its last start or reset at {since:.2f}")
        for row, (*_, last) in heard.items():
            if watcher.rows and h.final and last.t1 > since and last.answer["row"] != h.final.rows.get(row):
                j.broke("W1", f"{name(last)} was the last for {row}, which has changed since")


# Deadlines and errors

def cuts_of(h, node, *only):
    return [f for f in h.faults[node] + h.faults["all"] if f.kind in ("store-down", "store-frozen") or f.kind == "cut" and f.only in only]


def process_faults(h, node, t0, t1):
    return [f for f in h.faults_on(node, t0, t1) if f.kind in ("kill", "term", "freeze")]


@check
def cut_off(j, h):
    for c in h.copies:
        for cut in cuts_of(h, c.node, None, "writes"):
            if not (cut.since < c.t0 and c.t1 < cut.until): continue
            j.judged["B1"] += 1
            if c.status == 200 and not any(other.t0 < cut.since or other.node != c.node for other in c.write.live):
                j.broke("B1", f"{name(c)} was saved while nothing could reach the bucket")
            if c.t0 > cut.since + 5 + SLACK and not process_faults(h, c.node, cut.t0, c.t1) and not (c.hung_up and c.t1 - c.t0 < 5):
                j.judged["B5"] += 1
                if not history.refused(c) and not c.answer.get("replayed"):
                    j.broke("B5", f"{name(c)} got {told(c)}, {c.answer.get('outcome')}, {c.t0 - cut.since:.1f} s into a cut of {cut.only or 'everything'}")
    for r in h.all["read"] + h.all["ready"]:
        for cut in cuts_of(h, r.node, None, "writes" if r.e == "ready" else "reads"):
            if not (cut.since + 1 + SLACK < r.t0 and r.t1 < cut.until) or process_faults(h, r.node, cut.t0, r.t1): continue
            if r.e == "ready":
                j.judged["L10"] += 1
                if r.status == 200 and r.t0 > cut.since + 5 + SLACK and any(w.t0 < cut.since and r.t0 < w.t1 for w in h.all["writing"]):
                    j.broke("L10", f"{r.node} is ready at {r.t0:.1f}, {r.t0 - cut.since:.1f} s into a cut of {cut.only or 'everything'}")
                continue
            j.judged["L1"] += 1
            if r.status == 200 and r.pull != "none" and not r.answer.get("stale"): j.broke("L1", f"{name(r)} is not stale, {r.t0 - cut.since:.1f} s into a cut")
            if r.status != 200 and r.probe and h.run.sizes[r.node] == "all" and h.settled(r.node, cut.t0, cut.t0 - 0.001):
                j.broke("L1", f"{name(r)} got {told(r)} from a replica that holds every row, {r.t0 - cut.since:.1f} s into a cut")


@check
def held_up(j, h):
    for w in h.writes.values():
        if len(w.live) != 1: continue
        c = w.live[0]
        for f in h.faults[c.node]:
            if f.kind == "freeze" and f.until - f.since > 2 + SLACK and f.since + 0.1 < c.t0 and c.sent < f.until - 0.1:
                j.judged["D14"] += 1
                if w.landed: j.broke("D14", f"{name(c)} waited in a socket during the freeze of {f.since:.2f}-{f.until:.2f}, got {told(c)}, and took effect")


@check
def convergence(j, h):
    """The clock starts when the last write is sent or saved, or with the end of the last fault of a replica or the store. No compactor's fault moves it."""
    for quiet in h.all["quiet"]:
        troubles = [f for f in h.all["fault"] if f.target[0] != "c" and f.kind not in STILL_REACHABLE]
        began = max([c.t1 if c.status == 200 else c.t0 for c in h.copies if c.t0 < quiet.t0] + [f.t1 for f in troubles if f.t1 <= quiet.t0 + 0.01])
        digests = [r for r in h.reads if r.kind == "digest" and quiet.t0 < r.t0 < quiet.t1]
        for node in h.replicas:
            if any(f.target == node and f.t0 < quiet.t1 and f.t1 > quiet.t0 + 0.01 for f in troubles): continue
            mine = [r for r in h.all["read"] if r.node == node and began < r.t1 and r.t0 < quiet.t1]
            behind = max((r.t0 for r in mine if r.front is not None and r.missing and r.missing.acked <= began), default=-INF)
            done = min((r.t1 for r in mine if r.front is not None and r.t0 > behind), default=None)
            def what():
                got = collections.Counter("an old version" if r.status == 200 else told(r) for r in mine if began + DEADLINE - 1 < r.t1 < (done or INF))
                return f"until {node} showed every saved write{'' if done else ', which it never did'}; at the end it gave {dict(got)}"
            j.timed("B9", began, done or quiet.t1, DEADLINE, what)
        for r in h.all["read"]:
            if r.kind == "digest" and quiet.t0 < r.t0 < quiet.t1 and r.status != 200 and not h.faults_on(r.node, r.t0, r.t1, STILL_REACHABLE):
                j.broke("B9", f"{name(r)} got {told(r)}")
        if not h.run.expire and len({r.answer["digest"] for r in digests}) > 1:
            j.broke("B9", f"the digests differ at {digests[0].t0:.1f}, {digests[0].t0 - began:.1f} s after the writes stopped: {[(r.node, r.answer['digest'][:6]) for r in digests]}")
    final = {r.node: r.answer["digest"] for r in h.reads if r.final}
    if len(final) < len(h.replicas) or len(set(final.values())) > 1 and "E2" not in j.broken: j.broke("B9", f"the final digests are {final}")


@check
def visibility(j, h):
    for node in h.replicas:
        waits = {}  # when a wait began -> the last read that still lacked that write
        for r in h.reads:
            if r.node == node and r.probe and r.missing and r.missing.acked < r.t0: waits[max(r.missing.acked, h.clear_since(node, r.t0))] = r
        for began, r in waits.items():
            j.timed("B10", began, r.t0, DEADLINE, lambda: f"{name(r)}, stale={r.answer['stale']}, lacks write {r.missing.id}")


@check
def saving(j, h):
    """No replica goes 10 s without saving a plain write while it runs, can reach the bucket, and is sent them."""
    for node, period in itertools.product(h.replicas, h.all["writing"]):
        probes = [c for c in h.copies if c.node == node and c.write.probe and period.t0 < c.t0 < period.t1]
        saves = sorted(c.t1 for c in probes if c.status == 200)
        for end in saves + [period.t1] + [f.t0 - 0.001 for f in h.faults_on(node, period.t0, period.t1, STILL_REACHABLE)]:
            end, n = min(end, period.t1), bisect.bisect_left(saves, min(end, period.t1))
            began = max(period.t0, h.clear_since(node, end), saves[n - 1] if n else 0)
            j.timed("L2", began, end, DEADLINE, lambda: f"{node} saved nothing, and gave {dict(collections.Counter(told(c) for c in probes if began < c.t0 < end))}")


@check
def timeouts(j, h):
    for call in h.all["read"] + h.copies:
        if call.kind != "digest" and call.sent is not None and call.t1 - call.sent > 4 and not process_faults(h, call.node, call.t0, call.t1):
            j.timed("L5", call.sent, call.t1, 5 + SLACK, lambda: f"{name(call)} got {told(call)}")


def resent_to_a_stranger(call): return call.e == "copy" and "@" in (call.write.key or "") and len(call.write.copies) > 1  # it waits 3 s by design


@check
def needless_errors(j, h):
    """A replica that nothing was done to may make a call wait for a takeover, or shed load. It may not claim a trouble that it does not have."""
    for call in h.all["read"] + h.copies:
        j.judged["L6"] += 1
        if call.status == 429 and (call.e == "copy" or h.run.latency == "standard" and h.settled(call.node, call.t0, call.t1)):
            j.broke("L9", f"{name(call)} got 429 under a light load: {call.answer.get('detail')}", how="a write" if call.e == "copy" else "a read, with no throttling")
        if call.status not in (503, 504) or not h.settled(call.node, call.t0, call.t1): continue
        keyed = f" ({'keyed, ' if call.write.key else ''}{call.pull}, copy {call.write.copies.index(call) + 1})" if call.e == "copy" else ""
        evidence = f"{name(call)}{keyed} got {told(call)} from a healthy {h.run.sizes[call.node]} replica: {call.answer.get('detail')}"
        calm = all(h.settled(node, call.t0, call.t1) for node in h.replicas + ["c0", "c1"])
        how = f"{told(call)} for a {'read' if call.e == 'read' else 'keyed write' if call.write.key else 'write'}" + ", with no fault anywhere" * calm
        if call.e == "copy" and call.write.probe: j.broke("K6", evidence, how=how)
        elif calm and told(call) == "timeout" and resent_to_a_stranger(call): j.broke("K7", evidence, how=how)
        elif calm or told(call) in ("not_ready", "bucket_unreachable", "unavailable"): j.broke("L6", evidence, how=how)


@check
def streams(j, h):
    for s in h.all["stream"]:
        if s.status != 200 or process_faults(h, s.node, s.t0, s.t1): continue
        for t0, t1 in itertools.pairwise([s.opened, *s.heard, s.t1]):
            j.timed("W4", t0, t1, 5 + SLACK, lambda: f"a stream of watch {s.watcher} on {s.node} was silent, and did not end")
        for cut in cuts_of(h, s.node, None, "reads"):
            if min(s.t1, cut.until) > max(cut.since + 5 + SLACK, s.opened):
                j.broke("W4", f"a stream of watch {s.watcher} on {s.node} was open from {s.opened:.1f} to {s.t1:.1f}, in the cut of {cut.since:.1f}-{cut.until:.1f}")


@check
def processes(j, h):
    j.judged["L7"] += len(h.lives)
    for crash in h.all["crash"]: j.broke("L7", f"{crash.node} at {crash.t:.1f}: {crash.why}")
    for f in h.all["fault"]:
        if f.kind != "term" or f.target not in h.replicas or not h.settled(f.target, f.t0 - 0.001, f.t0 - 0.001) or len(h.faults_on(f.target, f.t0, f.since)) > 1: continue
        for c in h.copies:
            if c.node == f.target and c.write.probe and c.sent is not None and c.sent < f.t0 - 0.05 and c.t1 > f.t0:
                j.judged["L8"] += 1
                if c.status != 200: j.broke("L8", f"{name(c)} was in hand at the SIGTERM of {f.t0:.2f}, and got {told(c)}")


@check
def bounded(j, h):
    for last in h.all["bucket"][-1:]:
        j.judged["B11"] += 1
        if last.objects > most_objects(h.run.settings): j.broke("B11", f"the bucket still has {last.objects} objects at {last.t:.0f}")


def report(folder):
    j = Judge(history.load(folder)); h = j.h
    stalls = [s.t1 - s.t0 for s in h.all["stall"]]
    summary = dict(
        mix=h.run.mix, seed=h.run.seed, latency=h.run.latency, settings=h.run.settings, seconds=round(h.all["dump"][-1].t1),
        writes=collections.Counter(w.fate for w in h.writes.values() if w.copies), copies=len(h.copies), reads=len(h.all["read"]),
        events=collections.Counter(e.type for e in h.all["event"]), faults=collections.Counter(f.kind for f in h.all["fault"] if f.t1 - f.t0 > 0.09),
        lost=collections.Counter(loss.kind for loss in h.all["loss"]), alarms=len(h.all["alarm"]),
        errors=collections.Counter(told(c) for c in h.all["read"] + h.copies if c.status != 200),
        stalled=dict(in_all=round(sum(stalls), 2), longest=round(max(stalls, default=0), 2), load=round(max((s.load for s in h.all["stall"]), default=0))),
        slowest={k: round(v, 1) for k, v in j.worst.items()}, judged={k: n for k, n in sorted(j.judged.items()) if n},
        broken={promise: len(cases) for promise, cases in sorted(j.broken.items())})
    print(f"== {h.run.mix}, seed {h.run.seed}")
    for key in list(summary)[2:-1]: print(f"{key:>9}: {json.dumps(summary[key])}".replace('"', ""))
    for promise, cases in sorted(j.broken.items()):
        for how, times in collections.Counter(how for _, how, _ in cases).items():
            print(f"BROKEN {promise}, {times} times" + f": {how}" * bool(how))
            for _, _, evidence in sorted((case for case in cases if case[1] == how), key=lambda case: -case[0])[:2]: print("    " + evidence[:700])
    if not j.broken: print("Every promise that was checked held.")
    with open(folder + "/summary.json", "w") as file: json.dump(summary | {"evidence": {p: [case[1:] for case in c[:1000]] for p, c in j.broken.items()}}, file, indent=1)
    return j.broken


if __name__ == "__main__": sys.exit(int(bool(report(sys.argv[1]))))
