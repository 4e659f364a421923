"""Doctors a real record in one way at a time, and requires the checker to notice each."""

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


def risen_row(history):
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
    read = a_read(history, wanted=lambda read: read["query"]["pull"] == "strong")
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
    write = history.saved[-1].entry
    cut = {"kind": "fault", "fault": "cut", "node": write["replica"]}
    return "cut off: writes are refused within 5 s", [
        cut | {"start": write["start"] - 6, "end": write["end"] + 1}
    ]


def diverged_replica(history):
    digests = copy.deepcopy(history.of_kind["digest"][:2])
    digests[1]["body"]["digest"] = "other"
    return "replicas converge within 10 s", digests


def missed_change(history):
    board = history.of_kind["board"][0]
    return "a watch misses no change", [board | {"rows": board["rows"][1:]}]


FORGERIES = [
    dropped_write, doubled_write, refused_write_shown, wrong_sum, old_register, lost_member,
    risen_row, two_answers, forgotten_session, step_backward, weak_strong_read,
    answer_from_old_disk, skipped_row, lost_write, saved_while_cut_off, diverged_replica,
    missed_change,
]  # fmt: skip


def try_forgeries(record, verdict):
    """The record must be a clean one. For speed, a forgery keeps only its writes and its end."""
    history = History(record)
    final = [entry for entry in history.of_kind["export"] if entry["final"]]
    base = history.of_kind["write"] + final
    failing_anyway = check(base).failed
    for forge in FORGERIES:
        promise, forged = forge(history)
        noticed = check(base + forged).failed[promise] > failing_anyway[promise]
        verdict.expect("the checker notices a doctored record", noticed, forge.__name__)
