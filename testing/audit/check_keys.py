"""Judges the answers to keyed writes. `check_rows` judges whether each counts once."""

from .history import mark_of
from .keyed_workload import key_time


def check_keys(history, verdict):
    for write in history.writes.values():
        if write.entry.get("key"):
            check_attempts(history, verdict, write)
    for entry in history.of_kind["reuse"]:
        rejected = entry["status"] not in (200, 409) and mark_of(entry) not in history.final_marks
        verdict.expect("another write under a used key is rejected", rejected, entry)


def check_attempts(history, verdict, write):
    statuses = [attempt.entry["status"] for attempt in write.attempts]
    timeline = [
        (c.entry["replica"], c.start, c.end, c.entry["status"], c.body) for c in write.attempts
    ]

    def expect(promise, holds):
        verdict.expect(promise, holds, timeline, write.mark, write.entry["key"])

    expect("the same write never gets key_reused", 422 not in statuses)
    if len(write.answers) > 1:
        places = {tuple(attempt.body["saved"].items()) for attempt in write.answers}
        expect("a repeat gets the first answer", len(places) == 1)
        firsts = [attempt for attempt in write.answers if not attempt.replayed]
        expect("a repeat says replayed", len(firsts) <= 1 and set(firsts) <= set(write.originals))
    if write.saved:
        expect("a saved keyed write has an attempt that was not refused", write.originals)
    if 409 in statuses:
        expect("no_such_row is final for a key", write.mark not in history.final_marks)
    for attempt in write.attempts:
        # Wrong clocks may reject a key early.
        if attempt.entry["status"] == 410 and not history.of_kind["clock"]:
            remember = history.of_kind["settings"][0]["remember"]
            is_old = attempt.entry["wall"] >= key_time(write.entry["key"]) + remember
            expect("a key is good for as long as --remember", is_old)
