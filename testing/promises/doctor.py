#!/usr/bin/env python3
"""Shows that the judge can fail: `doctor.py FOLDER`, on a record of one of the mixes that
README.md names.
Each forgery for that mix changes the record in one way, and the judge must then report its promise
more often than before. Exits with 1 if one goes unnoticed.
With ids after the folder, it tries the forgeries of `sampler` for those promises instead."""

import gc
import itertools
import sys
from collections import Counter
from functools import partial
from multiprocessing import Pool

import forgeries_conditions  # noqa: F401
import forgeries_forms  # noqa: F401
import forgeries_history  # noqa: F401
import forgeries_moves  # noqa: F401
import forgeries_quorum  # noqa: F401
import history
import judge
import rows
from forging import FORGERIES, forges, line_of
from history import marks


def batches(h):
    """Answers with a group's ledger, contested row and mirror. They share their dictionaries with
    the record."""
    for r in h.reads:
        if r.kind == "batch":
            ledger, contested, mirror = r.answer["rows"]
            yield r, [h.writes[n] for n in marks(ledger)], ledger, contested, mirror


def count(row, w, times):
    row["counters"]["sum"] += rows.amount(w.id) * (times - row["counters"].pop(f"w{w.id}", 0))
    if times:
        row["counters"][f"w{w.id}"] = times


def recount(h, wanted, times):
    w, ledger, mirror = next(
        (w, ledger, mirror)
        for _, shown, ledger, _, mirror in batches(h)
        for w in shown
        if wanted(w)
    )
    count(ledger, w, times)
    count(mirror, w, times)


def first_version(h):
    return {"tide": 1, "next_log": 1, "logs": {"0": 1}}


def fault(h, kind):
    return next(f for f in h.all["fault"] if f.kind == kind and f.t1 - f.t0 > 1)


def set_back(h, reads):
    [r.answer.update(version=first_version(h)) for r in reads]


def read_that_must_show_writes(h, pull):
    first_save = min(w.acked for w in h.writes.values())
    return next(r for r in h.reads if r.pull == pull and r.t0 > first_save + 5)


def during_cut(h, calls):
    """A replica that can still read is not stale, so only cuts of everything count."""
    cuts = [f for f in h.all["fault"] if f.kind == "cut" and not f.only]
    return [
        c
        for cut in cuts
        for c in calls
        if c.node == cut.target and cut.since + 7.2 < c.t0 and c.t1 < cut.until
    ]


def contested_rows(h):
    return [(shown, m) for _, shown, _, m, _ in batches(h) if m]


@forges("B2")
def a_saved_write_is_dropped_from_an_answer(h, lines):
    recount(h, lambda w: w.fate == "saved", 0)


@forges("B2")
def a_saved_write_is_dropped_from_the_bucket(h, lines):
    w = next(w for w in h.writes.values() if w.fate == "saved")
    count(h.final.rows[rows.ledger(w.group)], w, 0)


@forges("D1")
def a_write_is_doubled(h, lines):
    recount(h, lambda w: not w.key, 2)


@forges("K1")
def a_keyed_write_is_doubled(h, lines):
    recount(h, lambda w: w.key and not w.good_until, 2)


@forges("K8")
def a_write_with_a_plain_key_is_doubled(h, lines):
    recount(h, lambda w: w.good_until, 2)


@forges("K8")
def a_plain_key_is_rejected(h, lines):
    line_of(
        lines, next(c for c in h.copies if c.write.good_until and c.answer.get("replayed"))
    ).update(status=410, answer={"outcome": "unknown"})


@forges("D2")
def a_refused_write_appears(h, lines):
    w = next(w for w in h.writes.values() if w.fate == "never" and w.copies and not w.impostor)
    count(h.final.rows[rows.ledger(w.group)], w, 1)


@forges("D4")
def an_answer_is_ahead_of_its_version(h, lines):
    set_back(h, [next(r for r, shown, *_ in batches(h) if shown)])


@forges("D4")
def a_cached_row_is_older_than_its_short_vector(h, lines):
    for r in h.all["glance"]:
        if row := r.answer.get("row"):
            row["counters"].pop(f"w{max(marks(row), default=0)}", None)


@forges("L6")
def a_sound_object_is_called_corrupt(h, lines):
    lines.append(dict(e="alarm", node="c0", said="ERROR corrupt object"))


@forges("D5")
def half_of_a_write_shows(h, lines):
    w, mirror = next((shown[0], mirror) for _, shown, _, _, mirror in batches(h) if shown)
    count(mirror, w, 0)


@forges("D10")
def a_sum_is_off_by_one(h, lines):
    next(batches(h))[2]["counters"]["sum"] += 1


@forges("B8")
def a_deleted_row_is_revived_everywhere(h, lines):
    w, _d = next(
        (w, d)
        for w in h.writes.values()
        for d in h.groups[w.group]
        if w.action == "change"
        and d.action == "delete"
        and d.landed
        and w.acked < d.sent
        and h.final.rows[rows.contested(w.group)] is None
    )
    h.final.found.append(
        {
            "table": "t",
            "key": w.group + "/m",
            "registers": {},
            "counters": {f"w{w.id}": 1},
            "sets": {},
        }
    )
    for dump in h.dumps[:-1]:
        line_of(lines, dump)["status"] = 1
    lines[:] = [line for line in lines if line["e"] not in ("read", "event")]


@forges("B7")
def compaction_changes_a_row(h, lines):
    next(row for (_, key), row in h.final.rows.items() if row and key.endswith("/m"))["sets"][
        "other"
    ] = ["x"]


@forges("D12")
def a_write_after_a_delete_is_overruled(h, lines):
    w = next(
        w
        for w in h.writes.values()
        if w.id in marks(h.final.rows[rows.contested(w.group)])
        and {h.why_seen(w.live, d) for d in h.groups[w.group] if d.action == "delete" and d.landed}
        == {"D12"}
    )
    for view in h.views:
        (view.rows.get(rows.contested(w.group)) or {}).get("counters", {}).pop(f"w{w.id}", None)


@forges("D9")
def an_older_register_wins(h, lines):
    old, m = next(
        (a, m)
        for shown, m in contested_rows(h)
        for a in shown
        for b in shown
        if a.register == b.register == "set"
        and {a.id, b.id} <= set(marks(m))
        and a.acked + 1 < b.sent
    )
    for view in h.views:
        if row := view.rows.get(("t", m["key"])):
            row["registers"]["r"] = {"id": old.id, "a": 0}


@forges("D11")
def members_vanish(h, lines):
    for view in h.views:
        [row["sets"].clear() for row in view.rows.values() if row]


@forges("D13")
def if_exists_makes_a_row(h, lines):
    m = contested_rows(h)[0][1]
    for line in lines:
        if line["e"] == "write" and line["id"] in marks(m):
            line["if_exists"] = True


@forges("K5")
def no_such_row_is_said_of_a_row_that_exists(h, lines):
    w = next(
        w
        for w in h.writes.values()
        if w.key
        and w.if_exists
        and len(w.copies) == 1
        and not any(d.action == "delete" for d in h.groups[w.group])
        and any(o.action == "change" and o.acked < w.sent for o in h.groups[w.group])
    )
    line_of(lines, w.copies[0]).update(status=409, answer={"outcome": "refused"})


@forges("K2")
def two_copies_get_a_first_answer(h, lines):
    [c.answer.pop("replayed", None) for c in h.copies]


@forges("K3")
def a_reused_key_is_taken(h, lines):
    line_of(lines, next(c for c in h.copies if c.answer.get("code") == "key_reused")).update(
        status=200, answer={"saved": {"log": 0, "seq": 1}, "replayed": True}
    )


ROW_DELETED = {"code": "row_deleted", "outcome": "refused"}


@forges("K3")
def the_same_write_is_called_a_reuse(h, lines):
    line_of(lines, next(c for c in h.copies if c.answer.get("replayed"))).update(
        status=422, answer={"code": "key_reused", "outcome": "refused"}
    )


@forges("K3")
def another_write_gets_the_row_deleted_of_its_key(h, lines):
    next(c for c in h.copies if c.answer.get("code") == "key_reused").answer.update(ROW_DELETED)


@forges("K2")
def a_saved_write_gets_row_deleted_when_it_is_sent_again(h, lines):
    line_of(lines, next(c for c in h.copies if c.status == 200 and c.t0 > c.write.acked)).update(
        status=422, answer=ROW_DELETED | {"replayed": True}
    )


@forges("D2")
def a_keyed_write_appears_after_row_deleted(h, lines):
    w = next(
        w
        for w in h.writes.values()
        if w.key and w.fate == "saved" and any(c.status != 200 for c in w.live)
    )
    for c in w.copies:
        if c.status == 200:
            line_of(lines, c).update(status=422, answer=ROW_DELETED)


def only_copies(h):
    """The copy of each saved change that has only one, and the deletes of its row."""
    for w in h.writes.values():
        if w.action == "change" and w.fate == "saved" and len(w.copies) == 1:
            yield w.copies[0], [d for d in h.groups[w.group] if d.action == "delete" and d.landed]


@forges("D22")
def a_strong_write_is_refused_for_an_earlier_delete(h, lines):
    c = next(c for c, gone in only_copies(h) if gone and all(d.acked < c.t0 for d in gone))
    line_of(lines, c).update(pull="strong", status=422, answer=ROW_DELETED)


@forges("D22")
def a_write_that_is_not_strong_gets_row_deleted(h, lines):
    c = next(
        c
        for c, gone in only_copies(h)
        if not history.is_strong(c)
        and not (c.write.key or "").startswith("tidemark:")
        and any(d.sent < c.t1 and d.acked > c.t0 for d in gone)
    )
    line_of(lines, c).update(status=422, answer=ROW_DELETED)


def let_it_wait(h, lines, c, later, pull):
    """The copy seems to have been sent long before a write that it has seen."""
    line_of(lines, c).update(t0=later.sent - 3, sent=later.sent - 3, pull=pull, session=None)


def surviving_copies(h):
    return [
        (c, gone)
        for c, gone in only_copies(h)
        if c.id in marks(h.final.rows[rows.contested(c.write.group)])
        and c.node not in ("r0", "r1", "r3")
    ]


@forges("B8")
def a_keyed_strong_write_revives_a_row_that_was_deleted_while_it_waited(h, lines):
    let_it_wait(
        h,
        lines,
        *next(
            (c, d)
            for c, gone in surviving_copies(h)
            for d in gone
            if c.write.key and d.sent > h.reads[0].t0 + 3
        ),
        "strong",
    )


@forges("D11")
def a_remove_takes_out_an_add_that_came_while_it_waited(h, lines):
    def is_taken_out(add, w):
        removes = [
            r for r in h.groups[w.group] if (r.set, r.member) == ("remove", add.member) and r.landed
        ]
        row = h.final.rows[rows.contested(w.group)]
        return (
            add.set == "add"
            and removes == [w]
            and add.id in marks(row)
            and add.member not in row["sets"].get("s", [])
        )

    cases = (
        (c, add)
        for c, _ in surviving_copies(h)
        for add in h.groups[c.write.group]
        if is_taken_out(add, c.write)
    )
    let_it_wait(
        h,
        lines,
        *next(
            (c, add)
            for c, add in cases
            if not history.is_strong(c) and add.sent > h.reads[0].t0 + 3
        ),
        "recent",
    )


@forges("K8")
def a_key_without_the_prefix_is_taken_for_dated(h, lines):
    line_of(lines, next(c for c in h.copies if (c.write.key or "").startswith("1042."))).update(
        status=410, answer={"outcome": "unknown"}
    )


@forges("D9")
def an_older_register_wins_because_a_machine_has_a_wrong_clock(h, lines):
    an_older_register_wins(h, lines)
    for line in lines:
        line.update({"session": None, "pull": "recent"} if line["e"] == "copy" else {})
    # So no write has surely seen another.
    lines[:] = [line for line in lines if line["e"] != "read"]
    lines.append(
        {"e": "fault", "kind": "clock", "target": "r5", "t0": 0, "since": 0, "until": 99, "t1": 99}
    )


@forges("K4")
def a_key_expires_early(h, lines):
    line_of(
        lines, next(c for c in h.copies if not c.write.good_until and c.answer.get("replayed"))
    ).update(status=410, answer={"outcome": "unknown"})


@forges("B3")
def a_session_misses_its_write(h, lines):
    set_back(h, [next(r for r in h.reads if any(r.had_written))])


@forges("B4")
def a_session_goes_backward(h, lines):
    set_back(h, [next(r for r in h.reads if any(r.had_read))])


@forges("D8")
def a_replica_goes_backward(h, lines):
    set_back(h, [next(r for r in h.reads if r.probe and any(r.had_shown))])


@forges("D6")
def a_strong_read_is_old(h, lines):
    set_back(h, [read_that_must_show_writes(h, "strong")])


@forges("D7")
def an_old_answer_is_not_called_stale(h, lines):
    set_back(h, [read_that_must_show_writes(h, "recent")])


@forges("U2")
def a_replica_answers_before_it_has_caught_up(h, lines):
    set_back(h, [next(r for r in h.reads if r.life > 1)])


@forges("B6")
def a_read_has_no_version(h, lines):
    del h.reads[0].answer["version"]


@forges("D3")
def one_version_has_two_digests(h, lines):
    a, b, *_ = [r for r in h.reads if r.final]
    b.answer.update(version=a.version, digest="0")


@forges("B9")
def a_replica_converges_after_eleven_seconds(h, lines):
    quiet = h.all["quiet"][0]
    set_back(h, [r for r in h.reads if r.node == "r5" and quiet.t0 < r.t0 < quiet.t0 + 11])


@forges("B9")
def the_replicas_end_with_different_data(h, lines):
    next(r for r in h.reads if r.final).answer["digest"] = "0"


@forges("B10")
def a_replica_shows_nothing_new_for_twelve_seconds(h, lines):
    set_back(h, [r for r in h.reads if r.node == "r5" and 6 < r.t0 < 18])


@forges("L2")
def a_replica_saves_nothing_for_eleven_seconds(h, lines):
    began = h.faults["r5"][0].t1  # the instant's freeze that copies its disk starts the clock anew
    for line in lines:
        if line["e"] == "copy" and line["node"] == "r5" and began < line["t1"] < began + 11:
            line.update(status=503, answer={"code": "not_ready", "outcome": "refused"})


@forges("B1")
def a_write_is_saved_with_no_bucket(h, lines):
    line_of(lines, next(c for c in during_cut(h, h.copies) if c.write.probe)).update(
        status=200, answer={"saved": {"log": 1, "seq": 1}}
    )


@forges("B5")
def a_cut_off_replica_does_not_refuse(h, lines):
    during_cut(h, h.copies)[0].answer["outcome"] = "unknown"


@forges("L1")
def a_cut_off_replica_is_not_stale(h, lines):
    next(r for r in during_cut(h, h.reads) if r.pull == "recent").answer["stale"] = False


@forges("L10")
def a_cut_off_replica_is_ready(h, lines):
    line_of(lines, during_cut(h, h.all["ready"])[0])["status"] = 200


@forges("D14")
def a_write_that_waited_out_a_freeze_is_saved(h, lines):
    f = fault(h, "freeze")
    c = next(
        c
        for c in h.copies
        if c.node == f.target and not c.write.key and f.since + 0.2 < c.t0 < f.until - 0.2
    )
    line_of(lines, c).update(status=200, answer={"saved": {"log": 1, "seq": 1}})


@forges("L5")
def a_call_outlasts_its_timeout(h, lines):
    line_of(lines, next(r for r in h.reads if r.node == "r5" and r.t0 > 10))["t1"] += 7


@forges("L6")
def a_healthy_replica_is_not_ready(h, lines):
    line_of(lines, next(r for r in h.reads if r.node == "r5" and r.t0 > 20)).update(
        status=503, answer={"code": "not_ready"}
    )


@forges("L7")
def a_process_dies(h, lines):
    lines.append({"e": "crash", "node": "r1", "t": 1, "why": "forged"})


@forges("E1")
def an_extended_lease_expires(h, lines):
    def in_time(lease):
        return all(
            a.fate == "saved" and b.acked < a.deadline - h.run.wall
            for a, b in itertools.pairwise(w for w in h.writes.values() if w.lease == lease)
        )

    w = next(
        w
        for w in h.writes.values()
        if w.lease
        and not w.deadline
        and in_time(w.lease)
        and len(marks(h.final.rows["leases", w.lease])) > 1
    )
    h.final.found.remove(h.final.rows["leases", w.lease])


@forges("E2")
def a_due_row_stays(h, lines):
    lines.append(
        {"e": "leases", "t0": 500, "answer": {"rows": [{"registers": {"_expires": h.run.wall}}]}}
    )


@forges("W1")
def a_watch_misses_a_change(h, lines):
    key = [e for e in h.all["event"] if e.type == "change" and e.answer["table"] == "notes"][
        -1
    ].answer["key"]
    lines[:] = [line for line in lines if line["e"] != "event" or line["answer"].get("key") != key]


@forges("W4")
def a_stream_falls_silent(h, lines):
    next(
        s
        for s in h.all["stream"]
        if s.status == 200 and s.t0 > 6 and s.t1 - s.t0 > 7 and not h.faults_on(s.node, s.t0, s.t1)
    ).heard.clear()


@forges("O1")
def an_export_lacks_a_write(h, lines):
    w = next(w for w in h.writes.values() if w.acked < h.dumps[0].t0)
    count(h.dumps[0].rows[rows.ledger(w.group)], w, 0)


@forges("O3")
def verify_cries_wolf(h, lines):
    line_of(lines, h.all["verify"][0])["status"] = 1


@forges("O5")
def a_lost_file_stays_lost(h, lines):
    lines.append({"e": "loss", "kind": "file", "key": "snapshots/a", "t0": 1, "t1": 1})
    line_of(lines, h.all["verify"][-1]).update(status=1, said="snapshots/a is missing")


@forges("D15")
def a_scan_skips_a_row(h, lines):
    found = next(r for r in h.reads if r.kind == "scan" and "after" in r.target).answer["rows"]
    found.remove(next(row for row in found if row["key"].endswith("~")))


@forges("B11")
def nothing_is_swept(h, lines):
    lines.append({"e": "bucket", "t": 100, "objects": 5000})


def app_write(h, outcome, **fields):
    calls = [
        c
        for c in h.all["app-write"]
        if c.row != "none"
        and c.outcome == outcome
        and all(getattr(c, k) == v for k, v in fields.items())
    ]
    return next(
        c for c in calls if sum(other.id == c.id for other in h.all["app-write"]) == 1 or c.resent
    )


def app_counters(h, call):
    return h.final.rows["apps", call.row]["counters"]


def late_view(h, e, client):
    return next(v for v in h.all[e] if v.client == client and v.found and v.t0 > 10)


@forges("C1", "clients")
def a_clients_write_is_doubled(h, lines):
    call = app_write(h, "saved", resent=False)
    app_counters(h, call)[f"w{call.id}"] = 2


@forges("C1", "clients")
def a_clients_write_is_dropped(h, lines):
    call = app_write(h, "saved", resent=False)
    del app_counters(h, call)[f"w{call.id}"]


@forges("C1", "clients")
def the_verbs_go_backward(h, lines):
    late_view(h, "app-read", "verbs").version["tide"] = 1


@forges("D4", "clients")
def a_client_reports_a_vector_that_it_remembered(h, lines):
    late_view(h, "app-read", "asyncio").version.update(first_version(h))


@forges("C2", "clients")
def a_client_calls_a_saved_write_refused(h, lines):
    line_of(lines, app_write(h, "saved"))["outcome"] = "refused"


@forges("C2", "clients")
def a_write_that_another_client_sent_again_is_doubled(h, lines):
    call = app_write(h, "saved", resent=True)
    app_counters(h, call)[f"w{call.id}"] = 2


@forges("C2", "clients")
def an_unknown_write_has_no_key(h, lines):
    line_of(lines, app_write(h, "saved")).update(outcome="unknown", key=None)


@forges("C3", "clients")
def a_client_does_not_fail_over(h, lines):
    line_of(
        lines,
        next(
            r
            for r in h.all["app-read"]
            if r.retry_for == 15 and any(h.settled(n, r.t0, r.t1) for n in r.nodes)
        ),
    )["said"] = "forged"


@forges("C5", "clients")
def a_clients_watch_misses_a_row(h, lines):
    last = [e for e in h.all["app-event"] if e.type == "change"][-1]
    lines[:] = [
        line
        for line in lines
        if line["e"] != "app-event"
        or (line["session"], line.get("row")) != (last.session, last.row)
    ]


@forges("C6", "clients")
def a_verb_crashes(h, lines):
    line_of(lines, app_write(h, "saved", client="verbs"))["outcome"] = "exit status 101"


@forges("C7", "clients")
def a_shared_client_misses_its_write(h, lines):
    call = app_write(h, "saved", client="threads")
    next(
        r
        for r in h.all["app-read"]
        if (r.session, r.row) == (call.session, call.row) and r.found and r.t0 > call.t1
    ).found["counters"].pop(f"w{call.id}")


@forges("C7", "clients")
def a_call_outlasts_retry_for(h, lines):
    line_of(lines, app_write(h, "saved", client="asyncio", retry_for=2))["t1"] += 3.1


@forges("C9", "clients")
def an_event_is_older_than_its_session(h, lines):
    late_view(h, "app-event", "asyncio").version["tide"] = 1


def drop_at_the_end(h, w):
    for dump in h.dumps:
        [count(dump.rows[row(w.group)], w, 0) for row in (rows.ledger, rows.mirror)]


@forges("O4", "repair-gap")
def a_plan_changes_the_bucket(h, lines):
    line_of(lines, h.all["repair"][0])["changes"] = 1


@forges("O4", "repair-gap")
def a_repair_does_not_name_its_loss(h, lines):
    next(
        w
        for w in h.writes.values()
        if w.fate == "saved" and w.id not in marks(h.final.rows[rows.ledger(w.group)])
    )
    line_of(lines, h.all["repair"][-1])["said"] = "The database is repaired."


@forges("O4", "repair-gap")
def a_repair_loses_another_write(h, lines):
    drop_at_the_end(h, next(w for w in h.writes.values() if w.fate == "saved"))


@forges("O4", "repair-gap")
def a_repair_leaves_damage(h, lines):
    line_of(lines, h.all["verify"][-1])["status"] = 1


@forges("O4", "repair-gap")
def a_repair_gives_up_writes_needlessly(h, lines):
    lines[0]["gives_up"] = False


@forges("O17", "repair-gap")
def a_loss_is_not_stored(h, lines):
    line_of(lines, h.all["repair"][-1])["stored"] = ""


@forges("O9", "rollback")
def a_process_runs_on(h, lines):
    line_of(
        lines, next(e for e in h.all["exit"] if e.status and e.t < h.all["rollback"][0].t + 10)
    )["status"] = None


@forges("O9", "rollback")
def a_write_from_before_the_backup_is_gone(h, lines):
    drop_at_the_end(h, next(w for w in h.writes.values() if w.fate == "saved"))


@forges("O9", "rollback")
def a_write_from_after_the_rollback_is_gone_in_silence(h, lines):
    drop_at_the_end(
        h,
        next(w for w in h.writes.values() if w.fate == "saved" and w.sent > h.all["rollback"][0].t),
    )
    for line in lines:
        if line["e"] in ("repair", "alarm"):
            line["said"] = ""


def pages(h):
    return (r.answer for r in h.reads if r.kind == "query" and len(r.answer.get("rows", [])) > 2)


@forges("I1", "places-set")
def a_query_skips_a_row(h, lines):
    del list(pages(h))[-1]["rows"][1]


@forges("I1", "places-set")
def a_query_is_out_of_order(h, lines):
    next(pages(h))["rows"].reverse()


@forges("I1", "places-set")
def a_query_ends_early(h, lines):
    for page in pages(h):
        page["next"] = None


@forges("I1", "places-set")
def a_query_has_a_row_that_no_longer_matches(h, lines):
    del next(pages(h))["rows"][0]["registers"]["rank"]


@forges("I1", "places-set")
def counts_are_one_too_high(h, lines):
    for r in h.reads:
        if "count" in r.answer:
            r.answer["count"] += 1


@forges("B3", "places-set")
def a_query_misses_its_sessions_write(h, lines):
    set_back(h, [next(r for r in h.reads if r.kind == "query" and any(r.had_written))])


@forges("M1", "places-set")
def places_set_fails(h, lines):
    line_of(lines, h.all["places"][-1])["status"] = 1


@forges("M3", "places-set")
def a_mirror_stays_empty(h, lines):
    h.all["mirrors"][-1].missing.append(["snapshots/a", 1])


@forges("B11", "places-set")
def a_mirror_is_not_swept(h, lines):
    h.all["mirrors"][-1].left.append(["snapshots/a", 1])


@forges("D1", "overload")
def a_saved_write_of_a_flood_is_lost(h, lines):
    line_of(lines, h.all["flood"][0])["saved"] += 1 + sum(it.unknown or 0 for it in h.all["flood"])


def broken_with(folder, forge):
    """How often each promise is broken in the forged record, or None if that has no case."""
    lines = history.load(folder)
    try:
        if forge:
            forge(history.History(lines), lines)
        return Counter({promise: len(it) for promise, it in judge.Judge(lines).broken.items()})
    except (StopIteration, IndexError):
        return None


def main(folder, *promises):
    recorded, missed = history.load(folder)[0]["mix"], 0
    forgeries = [
        (promise, forge)
        for mix, promise, forge in FORGERIES
        if (mix == "sampler" and promise in promises if promises else mix == recorded)
    ]
    assert forgeries, "there are no forgeries for this mix"
    # Collections would take most of the time, so each record gets a process of its own instead.
    with Pool(4, gc.disable, maxtasksperchild=1) as pool:
        found = pool.imap(partial(broken_with, folder), [None, *(it for _, it in forgeries)])
        before = next(found)
        for (promise, forge), after in zip(forgeries, found, strict=True):
            is_caught = after and after[promise] > before[promise]
            verdict = "NO CASE" if after is None else "caught" if is_caught else "MISSED"
            missed += not is_caught
            print(f"{verdict:8}{promise:4}{forge.__name__.replace('_', ' ')}", flush=True)
    return int(missed > 0)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
