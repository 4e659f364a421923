"""Checks that each row that was shown follows from its version and the conflict rules.

First, which writes the row must and may show; its marks must lie between the two. Then, given
its marks, what each field must hold. A rule is applied only where causality is certain.
"""

import json
from functools import cache

from .history import IMPORT, marks, receipts, rows_shown


def check_rows(history, verdict):
    by_version, judged = {}, set()
    exports = [entry for entry in history.of_kind["export"] if entry["exit"] == 0]
    for entry in history.reads + history.of_kind["change"] + exports:
        shown = rows_shown(entry)
        must, may = inclusion(history, entry, shown)
        for row_id, row in shown:
            check_marks(history, verdict, entry, row_id, row, must, may)
            text = json.dumps(row, sort_keys=True)
            if row and (row_id, text) not in judged:
                judged.add((row_id, text))
                check_fields(history, verdict, entry, row_id, row)
            if entry["kind"] != "export":
                version = entry["body"]["version"]
                name = row_id, version["next_log"], tuple(sorted(version["logs"].items()))
                if name in by_version:
                    verdict.expect("one version, one answer", by_version[name] == text, entry)
                by_version[name] = text


def inclusion(history, entry, shown):
    """Returns two predicates: whether this answer must include a write, and whether it may."""
    if entry["kind"] == "export":
        included = receipts(entry["rows"])
        return (lambda write: write.mark in included,) * 2
    version = entry["body"]["version"]
    # An unknown write has no known place in a version, but it is all there or not there at all.
    visible = set().union(*(marks(row) for _, row in shown))

    def must(write):
        return write.is_in(version) if write.saved else write.mark in visible

    def may(write):
        if write.saved:
            return write.is_in(version)
        return write.start < entry["end"] and write.mark in history.final_marks

    return must, may


def check_marks(history, verdict, entry, row_id, row, must, may):
    present = marks(row)
    changers = history.changers[row_id]
    sure_deletes = {write for write in history.deleters[row_id] if must(write)}
    possible_deletes = {write for write in history.deleters[row_id] if may(write)}

    def expect(promise, holds, *details):
        verdict.expect(promise, holds, entry, row_id, *details)

    unknown_marks = present - {write.mark for write in changers} - {IMPORT.mark}
    misnamed = row and (row["table"], row["key"]) != row_id
    expect("nothing is invented", not unknown_marks and not misnamed and (present or not row))
    expect("a write counts once", all(row["counters"][mark] == 1 for mark in present))
    showing = [write for write in changers if write.mark in present]
    refused = [write.mark for write in showing if write.refused]
    expect("a refused write never appears", not refused, refused)
    early = [write.mark for write in showing if not may(write)]
    expect("a read shows no more than its version", not early, early)

    due = [write for write in changers if write.mark not in present and must(write)]
    due += [] if IMPORT.mark in present else [IMPORT]
    lost = [w.mark for w in due if all(saw(w, delete) for delete in possible_deletes)]
    expect("a saved write shows, whole", not lost, lost)

    if sure_deletes:
        resurrected = [w.mark for w in showing if any(missed(w, delete) for delete in sure_deletes)]
        expect(
            "a delete wins and stays", not resurrected and IMPORT.mark not in present, resurrected
        )
        if row_id[0] == "once":
            expect("if_exists never re-creates a row", row is None)


@cache
def saw(write, other):
    return write.surely_saw(other)


@cache
def missed(write, other):
    return write.surely_missed(other)


def check_fields(history, verdict, entry, row_id, row):
    present = marks(row)
    writes = [write for write in [IMPORT, *history.changers[row_id]] if write.mark in present]
    ops = [(write, op) for write in writes for op in write.ops[row_id]]

    steps = [op["by"] for _, op in ops if op["op"] == "incr" and op["field"] == "n"]
    total = sum(steps) if steps else None
    verdict.expect("counters are exact sums", row["counters"].get("n") == total, entry, row_id)

    for field in {"a", "b", *row["registers"]}:
        last_ops = {write: op for write, op in ops if op.get("field") == field}
        holds = register_is_right(row["registers"], field, last_ops, not history.of_kind["clock"])
        verdict.expect("the later register write wins", holds, entry, row_id, field)
        holds = register_is_right(row["registers"], field, last_ops, one_clock=False)
        verdict.expect("a register write beats what it has seen", holds, entry, row_id, field)

    members = row["sets"].get("s", [])
    well_formed = members == sorted(set(members)) and list(row["sets"]) == (
        ["s"] if members else []
    )
    for member in {*"xyz", *members}:
        concerning = [(write, op["op"]) for write, op in ops if op.get("member") == member]
        holds = well_formed and member_is_right(member in members, concerning)
        verdict.expect("a remove takes only the adds it saw", holds, entry, row_id, member)


def register_is_right(registers, field, last_ops, one_clock):
    if not last_ops:
        return field not in registers

    def explains(op):
        if op["op"] == "unset":
            return field not in registers
        return field in registers and registers[field] == op["value"]

    def beaten(write):
        # If all replicas share one clock, a write sent after another's answer is later.
        rivals = (rival for rival in reversed(last_ops) if rival is not write)
        timed = one_clock and write.saved
        return any(saw(r, write) or (timed and write.end < r.start) for r in rivals)

    return any(explains(op) and not beaten(write) for write, op in reversed(last_ops.items()))


def member_is_right(is_present, concerning):
    adds = [write for write, op in dict(concerning).items() if op == "add"][::-1]
    removes = [write for write, op in concerning if op == "remove"][::-1]
    if is_present:
        return any(not any(saw(r, add) for r in removes if r is not add) for add in adds)
    return not any(all(missed(r, add) for r in removes if r is not add) for add in adds)
