"""Forged records of conditional writes."""

from conditions import TABLE
from forging import forges, line_of


def copies(h, status, race=False):
    """Claims that were sent once and got that answer, each with its copy."""
    races = {it.episode for it in h.all["episode"] if it.race}
    for claim in h.all["claim"]:
        sent = [c for c in h.all["claim-copy"] if c.id == claim.id]
        if [c.status for c in sent] == [status] and (claim.episode in races) == race:
            yield claim, sent[0]


def set_mark(h, claim, times):
    key = f"{claim.episode}/w{claim.id}"
    h.final.found[:] = [row for row in h.final.found if (row["table"], row["key"]) != (TABLE, key)]
    mark = dict(table=TABLE, key=key, registers={}, counters={"n": times}, sets={})
    h.final.found += [mark] * bool(times)


def second_winner(h, lines):
    claim, copy = next(copies(h, 409, race=True))
    line_of(lines, copy).update(status=200, answer={"saved": {"log": 0, "seq": 1}})
    set_mark(h, claim, 1)


forges("X1", "contested")(second_winner)
forges("X3", "contested")(second_winner)


@forges("X1", "contested")
def a_loser_is_answered_before_the_winner_began(h, lines):
    line_of(lines, next(copies(h, 409, race=True))[1]).update(t0=0.1, t1=0.2)


@forges("X1", "contested")
def a_true_condition_is_named_as_false(h, lines):
    for claim, copy in copies(h, 409):
        if len(claim.tests) == 2:
            copy.answer["index"] = 1 - copy.answer["index"]


@forges("X1", "contested")
def strong_reads_miss_every_change(h, lines):
    for look in h.all["look"]:
        if look.pull == "strong" and look.status == 200:
            look.answer["rows"] = [None, None]


@forges("X1", "contested")
def a_change_is_undone_at_the_end(h, lines):
    row = next(it for it in h.final.found if it["table"] == TABLE and "slots" in it["counters"])
    row["counters"]["slots"] += 1


@forges("X2", "contested")
def a_failed_claim_counts(h, lines):
    set_mark(h, next(copies(h, 409))[0], 1)


@forges("X2", "contested")
def a_claim_counts_twice(h, lines):
    set_mark(h, next(copies(h, 200))[0], 2)


@forges("X2", "contested")
def a_resent_winner_is_told_that_it_lost(h, lines):
    lost = {"code": "condition_failed", "index": 0, "tide": 1, "replayed": True}
    lines.append(line_of(lines, next(copies(h, 200))[1]) | dict(status=409, answer=lost))


@forges("D2", "contested")
def a_refused_write_creates_its_unlisted_row(h, lines):
    w = next(w for w in h.writes.values() if w.listed and w.fate == "never" and w.copies)
    h.final.found.append(dict(table="notes", key=w.note, counters={f"w{w.id}": 1}))
