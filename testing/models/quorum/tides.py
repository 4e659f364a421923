"""Every state of a takeover (Q5 to Q8, and Q36).

There is a term with two tides in flight to all places at once, the standby that wins, any that
lose, a reader, and a sweeper. The swap of the manifest is one step.
"""

from itertools import product
from typing import NamedTuple

from .faults import Faults
from .search import (
    ENTRY,
    FREE,
    NOBODY,
    SEAL,
    Cells,
    Outcome,
    Steps,
    changes,
    heal,
    is_seal,
    label_of,
    replaced,
    search,
    slot_of,
)

SLOTS = 2


class Term(NamedTuple):
    cells: Cells = (FREE,) * 3 * SLOTS
    # The tides that the reader has applied, and the place in which it has seen the next.
    applied: int = 0
    sighted: frozenset[int] = NOBODY
    snapshot: int = 0
    # The slot that the standby is sealing, and the places in which it has met a seal, or a tide.
    at: int = 0
    sealed: frozenset[int] = NOBODY
    found: frozenset[int] = NOBODY
    # Whether the standby has passed a tide that only one place has.
    is_weak: bool = False
    # The tides that the manifest gives the term, once it has ended.
    end: int | None = None
    is_healed: bool = False
    # The tide after which the standby has sent its own ahead, and the last that those acknowledge.
    guess: int | None = None
    claimed: int = 0


def check(switch: str, faults: Faults) -> Outcome:
    def steps(term: Term) -> Steps[Term]:
        for slot, place in product(range(SLOTS), faults.places):
            yield from object_steps(term, slot, place, switch, faults)
        if term.end is None:
            yield "snapshot", term._replace(snapshot=term.applied)
            yield from standby_steps(term, switch, faults)
        elif faults.kind == "healed" and not term.is_healed and term.end < SLOTS:
            sighted = term.sighted if switch == "pause_outlives_heal" else NOBODY
            cells = heal(term.cells, term.end, faults, switch)
            yield "healed", term._replace(is_healed=True, cells=cells, sighted=sighted)

    def broken(term: Term) -> str | None:
        if term.end is None:
            return None
        if term.applied > term.end:
            return "an applied tide is undone"
        if term.guess not in (None, term.end):
            return "the new term's tides follow a tide that is not the old term's last"
        if term.claimed > term.end:
            return "a tide of a term that was not chosen shows a fork"
        return "the history needs a tide that one place has" if term.is_weak else None

    return search(Term(), steps, broken)


def object_steps(term: Term, slot: int, place: int, switch: str, faults: Faults) -> Steps[Term]:
    index, at = 3 * slot + place, label_of(slot, place)
    cell, has_tide = term.cells[index], ENTRY in slot_of(term.cells, slot)
    is_fence = slot == term.end and not (switch == "sweep_by_one_listing" and has_tide)
    is_garbage = slot < term.snapshot or (term.end is not None and not is_fence)
    for label, cells in changes(term.cells, slot, place, faults, term.is_healed, is_garbage):
        yield label, term._replace(cells=cells)
    if cell == SEAL and has_tide and switch == "adopt_over_seal":
        yield f"a loser adopts into {at}", term._replace(cells=replaced(term.cells, index, ENTRY))

    confirms = cell == ENTRY or (cell == SEAL and term.sighted and switch == "head_takes_seal")
    if slot == term.applied and confirms:
        if len(term.sighted | {place}) == 2 or switch == "unconfirmed":
            yield f"{at} is applied", term._replace(applied=slot + 1, sighted=NOBODY)
        else:
            yield f"the reader sees {at}", term._replace(sighted=frozenset({place}))

    if slot != term.at or term.end is not None:
        return
    is_third = len(term.sealed) == 2
    if cell == ENTRY and not (switch == "seals_outvote" and is_third):
        yield f"the standby finds {at}", term._replace(found=term.found | {place}, sealed=NOBODY)
    elif not term.found and (
        cell == ENTRY
        or is_seal(cell, switch)
        or (cell == FREE and (switch == "no_fence" or (switch == "third_only_read" and is_third)))
    ):
        yield f"the standby has sealed {at}", term._replace(sealed=term.sealed | {place})


def standby_steps(term: Term, switch: str, faults: Faults) -> Steps[Term]:
    fresh = term._replace(sealed=NOBODY, found=NOBODY)
    yield "a standby begins", fresh._replace(at=term.applied, is_weak=False, guess=None)
    if term.guess is None and not term.sealed and not term.found:
        claimed = term.at if switch == "ahead_acknowledges" else term.claimed
        yield "tides are sent ahead", term._replace(guess=term.at, claimed=claimed)
    if term.found:
        # Storing the copy is one step, since nothing competes for its key.
        is_weak = switch == "no_adoption" and len(term.found) < 2 and term.at >= term.applied
        yield "next slot", fresh._replace(at=term.at + 1, is_weak=term.is_weak or is_weak)
    elif (term.at == SLOTS or faults.are_all(term.sealed, switch)) and (
        term.snapshot <= term.at or switch == "no_snapshot_check"
    ):
        # With another id, the new term has sent nothing.
        guess = term.guess if term.guess == term.at or switch == "ahead_keeps_its_id" else None
        yield f"the term ends after {term.at}", fresh._replace(end=term.at, guess=guess)
