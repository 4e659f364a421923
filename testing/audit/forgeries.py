"""Tests the checker: plants one error at a time in a real record, and requires it to be found."""

import copy

from .checker import check
from .history import IMPORT, History, marks


def a_read(history, table="kept", wanted=lambda read: True):
    """A copy of a late read of one row, which has many writes behind it."""
    gets = (read for read in reversed(history.reads) if read["kind"] == "get")
    return copy.deepcopy(next(r for r in gets if f"/{table}/" in r["path"] and wanted(r)))


def a_saved_mark(history, read):
    return next(m for m in marks(read["body"]["row"]) - {IMPORT.mark} if history.writes[m].saved)


def dropped_write(history):
    read = a_read(history)
    del read["body"]["row"]["counters"][a_saved_mark(history, read)]
    return "a saved write shows, whole", [read]


def doubled_write(history):
    read = a_read(history)
    read["body"]["row"]["counters"][a_saved_mark(history, read)] = 2
    return "a write counts once", [read]


def refused_write_shown(history):
    read = a_read(history)
    row = read["body"]["row"]
    refused = next(write for write in history.changers["kept", row["key"]] if write.refused)
    row["counters"][refused.mark] = 1
    return "a refused write never appears", [read]


def wrong_sum(history):
    read = a_read(history)
    read["body"]["row"]["counters"]["n"] += 1
    return "counters are exact sums", [read]


def old_register(history):
    read = a_read(history, wanted=lambda r: r["body"]["row"]["registers"].get("a") != "imported")
    read["body"]["row"]["registers"]["a"] = "imported"
    return "the later register write wins", [read]


def lost_member(history):
    read = a_read(history, "cold", lambda read: marks(read["body"]["row"]) == {IMPORT.mark})
    read["body"]["row"]["sets"] = {}
    return "a remove takes only the adds it saw", [read]


def resurrected_row(history):
    def is_deleted(read):
        deletes = history.deleters["once", read["path"].split("/")[-1]]
        return any(delete.is_in(read["body"]["version"]) for delete in deletes)

    read = a_read(history, "once", is_deleted)
    row = {"table": "once", "key": read["path"].split("/")[-1], "registers": {}, "sets": {}}
    read["body"]["row"] = row | {"counters": {IMPORT.mark: 1}}
    return "a delete wins and stays", [read]


def two_answers(history):
    read, twin = a_read(history), a_read(history)
    twin["body"]["row"]["registers"]["b"] = "other"
    return "one version, one answer", [read, twin]


def with_first_version(history, read):
    read["body"]["version"] = history.reads[0]["body"]["version"]
    return read


def forgotten_session(history):
    read = a_read(history, wanted=lambda read: read["session"])
    return "a session reads its own writes", [with_first_version(history, read)]


def step_backward(history):
    read = a_read(history, wanted=lambda read: read["session"])
    return "a session never goes backward", [read, with_first_version(history, copy.deepcopy(read))]


def weak_strong_read(history):
    # On a throttled store few strong reads succeed, so the last one of any kind is taken.
    read = copy.deepcopy(next(r for r in reversed(history.reads) if r["query"]["pull"] == "strong"))
    return "a strong read sees all that was saved", [with_first_version(history, read)]


def answer_from_old_disk(history):
    read = with_first_version(history, a_read(history))
    read["born"] = read["start"]
    witness = history.reads[len(history.reads) // 2]
    return "a restarted replica catches up first", [witness, read]


def skipped_row(history):
    scans = (r for r in history.reads if r["kind"] == "scan" and "/kept/" in r["path"])
    scan = copy.deepcopy(next(scan for scan in scans if len(scan["body"]["rows"]) > 2))
    del scan["body"]["rows"][1]
    return "a saved write shows, whole", [scan]


def lost_write(history):
    write = copy.deepcopy(history.saved[-1].entry)
    write["sent"]["ops"][-1]["field"] = "w999999999"
    return "no saved write is lost", [write]


def saved_while_cut_off(history):
    write = next(w.entry for w in reversed(history.saved) if not w.entry.get("key"))
    cut = {"kind": "fault", "fault": "cut", "node": write["replica"]}
    return "cut off: writes are refused within 5 s", [
        cut | {"start": write["start"] - 6, "end": write["end"] + 1}
    ]


def replayed_without_a_key(history):
    write = copy.deepcopy(next(w.entry for w in history.saved if not w.entry.get("key")))
    write["body"]["replayed"] = True
    return "only a keyed write is answered as one", [write]


def diverged_replica(history):
    digests = copy.deepcopy(history.of_kind["digest"][:2])
    digests[1]["body"]["digest"] = "other"
    return "replicas converge within 10 s", digests


def missed_change(history):
    board = history.of_kind["board"][0]
    return "a watch misses no change", [board | {"rows": board["rows"][1:]}]


def incomplete_export(history):
    export = next(entry for entry in history.of_kind["export"] if entry["final"])
    marks = sorted(history.final_marks - {history.saved[0].mark})
    forged = {"kind": "quick-export", "exit": 0, "said": "", "marks": marks}
    return "an export has all that was saved before it", [
        forged | {"start": export["start"], "end": export["end"]}
    ]


def export_of_another_history(history):
    _, (export,) = incomplete_export(history)
    export["marks"] = [*history.final_marks, "w999999999"]
    return "an export has nothing that later vanishes", [export]


def a_late_attempt(history, **changes):
    """One more attempt at a keyed write, sent after its first answer."""
    write = next(w for w in history.saved if w.entry["key"] and not w.answers[0].replayed)
    entry = copy.deepcopy(write.entry)
    return entry | {"start": write.end + 1, "end": write.end + 2, "session": None} | changes


def second_answer(history):
    entry = a_late_attempt(history)
    entry["body"]["saved"]["seq"] += 1
    entry["body"]["replayed"] = True
    return "a repeat gets the first answer", [entry]


def unmarked_repeat(history):
    return "a repeat says replayed", [a_late_attempt(history)]


def false_no_such_row(history):
    body = {"code": "no_such_row", "outcome": "refused"}
    return "no_such_row is final for a key", [a_late_attempt(history, status=409, body=body)]


def false_row_deleted(history):
    body = {"code": "row_deleted", "outcome": "refused"}
    return "row_deleted is final for a key", [a_late_attempt(history, status=422, body=body)]


def needless_row_deleted(history):
    _, (entry,) = false_row_deleted(history)
    receipt = entry["sent"]["ops"][-1] | {"field": "w999999999"}  # Nobody deletes this row.
    return "row_deleted has a cause", [entry | {"sent": {"ops": [receipt], "if_exists": True}}]


def false_reuse(history):
    body = {"code": "key_reused", "outcome": "refused"}
    return "the same write never gets key_reused", [a_late_attempt(history, status=422, body=body)]


def accepted_reuse(history):
    return "another write under a used key is rejected", [a_late_attempt(history, kind="reuse")]


def early_expiry(history):
    body = {"code": "key_expired", "outcome": "unknown"}
    entry = a_late_attempt(history, status=410, body=body, wall=0)
    return "a key is good for as long as --remember", [entry]


def expired_uuid(history):
    promise, (entry,) = early_expiry(history)
    entry["sent"]["ops"][-1]["field"] = "w999999999"
    return promise, [entry | {"key": "017f22e2-79b0-7cc3-98c4-dc0c0c07398f", "wall": 2**32}]


KEYED_FORGERIES = [
    second_answer, unmarked_repeat, false_no_such_row, false_reuse, accepted_reuse, early_expiry,
    false_row_deleted, needless_row_deleted, expired_uuid,
]  # fmt: skip
FORGERIES = [
    dropped_write, doubled_write, refused_write_shown, wrong_sum, old_register, lost_member,
    resurrected_row, two_answers, forgotten_session, step_backward, weak_strong_read,
    answer_from_old_disk, skipped_row, lost_write, saved_while_cut_off, diverged_replica,
    missed_change, incomplete_export, export_of_another_history, replayed_without_a_key,
]  # fmt: skip


def try_forgeries(record, verdict):
    """The record must be a clean one. For speed, a forgery keeps only its writes and its end."""
    history = History(record)
    final = [entry for entry in history.of_kind["export"] if entry["final"]]
    base = history.of_kind["write"] + history.of_kind["settings"] + final
    failing_anyway = check(base).failed
    for forge in FORGERIES + (KEYED_FORGERIES if history.of_kind["settings"] else []):
        try:
            promise, forged = forge(history)
        except StopIteration:
            verdict.expect("the fault round did enough work to judge", False, forge.__name__)
            continue
        noticed = check(base + forged).failed[promise] > failing_anyway[promise]
        verdict.expect("the checker notices a forged record", noticed, forge.__name__)
