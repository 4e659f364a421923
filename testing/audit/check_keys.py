"""Judges the answers to keyed writes. `check_rows` judges whether each counts once."""

from .history import Attempt, mark_of
from .keyed_workload import key_time

REFUSALS_WITH_RECEIPT = {"no_such_row", "row_deleted"}


def check_keys(history, verdict):
    for write in history.writes.values():
        if write.entry.get("key"):
            check_attempts(history, verdict, write)
    for entry in history.of_kind["reuse"]:
        answer = Attempt(entry)
        is_answered = answer.saved or answer.body.get("code") in REFUSALS_WITH_RECEIPT
        rejected = not is_answered and mark_of(entry) not in history.final_marks
        verdict.expect("another write under a used key is rejected", rejected, entry)


def check_attempts(history, verdict, write):
    codes = {attempt.body.get("code") for attempt in write.attempts}
    timeline = [
        (c.entry["replica"], c.start, c.end, c.entry["status"], c.body) for c in write.attempts
    ]

    def expect(promise, holds):
        verdict.expect(promise, holds, timeline, write.mark, write.entry["key"])

    expect("the same write never gets key_reused", "key_reused" not in codes)
    if len(write.answers) > 1:
        places = {tuple(attempt.body["saved"].items()) for attempt in write.answers}
        expect("a repeat gets the first answer", len(places) == 1)
        firsts = [attempt for attempt in write.answers if not attempt.replayed]
        expect("a repeat says replayed", len(firsts) <= 1 and set(firsts) <= set(write.originals))
    if write.saved:
        expect("a saved keyed write has an attempt that was not refused", write.originals)
    for code in codes & REFUSALS_WITH_RECEIPT:
        is_only_answer = not write.saved and codes & REFUSALS_WITH_RECEIPT == {code}
        expect(
            f"{code} is final for a key", is_only_answer and write.mark not in history.final_marks
        )
    for attempt in write.attempts:
        if attempt.body.get("code") == "row_deleted":
            expect(
                "row_deleted has a cause",
                attempt.refused and raced_a_delete(history, write, attempt),
            )
        if attempt.entry["status"] == 410:
            remember = history.of_kind["settings"][0]["remember"]
            is_old = attempt.entry["wall"] >= key_time(write.entry["key"]) + remember
            expect("a key is good for as long as --remember", is_old)


def raced_a_delete(history, write, attempt):
    """Whether the write may have looked again, and met a delete that came after its arrival."""
    deletes = (delete for row in write.ops for delete in history.deleters[row])
    return write.entry["sent"]["if_exists"] and any(
        delete.mark in history.final_marks
        and delete.start < attempt.end
        and (not delete.saved or delete.end > write.start or history.of_kind["clock"])
        for delete in deletes
    )
