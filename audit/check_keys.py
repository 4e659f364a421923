"""Judges the answers to keyed writes. That each counts once is judged with the rows."""

from .history import mark_of
from .keyed_workload import born


def check_keys(history, verdict):
    for write in history.writes.values():
        if write.entry.get("key"):
            check_copies(history, verdict, write)
    for entry in history.of_kind["reuse"]:
        turned_away = entry["status"] not in (200, 409) and mark_of(entry) not in history.in_the_end
        verdict.expect("another write under a used key is turned away", turned_away, entry)


def check_copies(history, verdict, write):
    statuses = [copy.entry["status"] for copy in write.copies]
    story = [(c.entry["replica"], c.start, c.end, c.entry["status"], c.body) for c in write.copies]

    def expect(promise, holds):
        verdict.expect(promise, holds, story, write.mark, write.entry["key"])

    expect("the same write never gets key_reused", 422 not in statuses)
    if len(write.answers) > 1:
        places = {tuple(copy.body["saved"].items()) for copy in write.answers}
        expect("a repeat gets the first answer", len(places) == 1)
        firsts = [copy for copy in write.answers if not copy.replayed]
        expect("a repeat says replayed", len(firsts) <= 1 and set(firsts) <= set(write.originals))
    if write.saved:
        expect("a saved keyed write has a copy that was not refused", write.originals)
    if 409 in statuses:
        expect("no_such_row is final for a key", write.mark not in history.in_the_end)
    for copy in write.copies:
        # Wrong clocks may reject a key early.
        if copy.entry["status"] == 410 and not history.of_kind["clock"]:
            remember = history.of_kind["settings"][0]["remember"]
            is_old = copy.entry["wall"] >= born(write.entry["key"]) + remember
            expect("a key is good for as long as --remember", is_old)
