"""Every state of one slot, and of two swaps, with two objects in each place (Q6, Q26 to Q30).

Any place may go unheard at any step, while another loses an object or is emptied. The other models
take a place's two objects for one, which so never forgets.
"""

from typing import NamedTuple

from .faults import Faults
from .search import ENTRY, FREE, NOBODY, SEAL, Cells, Outcome, Steps, replaced, search

# Object `n` is in place `n // 2`, and is the twin if `n` is odd.
OBJECTS = range(6)
WHOLE, GONE_BACK, CAUGHT_UP = range(3)


def name(index: int) -> str:
    return "ABC"[index // 2] + "'" * (index % 2)


def places_of(objects: frozenset[int], needs_twin: bool) -> set[int]:
    """The places that have answered with both of their objects."""
    return {n // 2 for n in objects if n % 2 == 0 and (n + 1 in objects or not needs_twin)}


def is_proof(objects: frozenset[int]) -> bool:
    """Q6a: two of the objects are left without any one place. Q1 is a special case."""
    return all(sum(n // 2 != place for n in objects) >= 2 for place in range(3))


class Slot(NamedTuple):
    cells: Cells = (FREE,) * 6
    # The objects in which the owner or a reader has met the entry, and the sealer a seal.
    stored: frozenset[int] = NOBODY
    sealed: frozenset[int] = NOBODY
    has_ended: bool = False
    fault: int = WHOLE
    # Whether a check of A's marks is in force (Q30).
    trusts_a: bool = False


def check_slot(switch: str, faults: Faults) -> Outcome:
    def is_saved(slot: Slot) -> bool:
        if switch == "saved_without_twin":
            return len(places_of(slot.stored, needs_twin=False)) >= 2
        if switch == "three_objects_prove":
            return len(slot.stored) >= 3
        return is_proof(slot.stored)

    def steps(slot: Slot) -> Steps[Slot]:
        yield "A is checked", slot._replace(trusts_a=slot.fault != GONE_BACK)
        for n, cell in enumerate(slot.cells):
            at = name(n)
            for new in (ENTRY, SEAL) if not cell else ():
                yield f"{new} lands in {at}", slot._replace(cells=replaced(slot.cells, n, new))
            if cell == ENTRY and (n >= 2 or slot.trusts_a or switch == "owner_outlives_loss"):
                yield f"the owner hears {at}", slot._replace(stored=slot.stored | {n})
            if cell == SEAL:
                yield f"the sealer hears {at}", slot._replace(sealed=slot.sealed | {n})
            if cell and slot.fault == WHOLE and faults.kind == "loses":
                cells = replaced(slot.cells, n, FREE)
                yield f"{at} is LOST", slot._replace(cells=cells, fault=CAUGHT_UP)
        heard = places_of(slot.sealed, switch != "sealed_without_twin")
        is_trusted = slot.fault != GONE_BACK or 0 not in heard or switch == "no_marks"
        if len(heard) == 3 or (len(heard) == 2 and is_trusted):
            yield "the log ends", slot._replace(has_ended=True)
        if faults.kind == "emptied":
            yield from emptying_steps(slot, is_saved(slot), switch)

    def broken(slot: Slot) -> str | None:
        return "a saved entry is cut off" if slot.has_ended and is_saved(slot) else None

    return search(Slot(), steps, broken)


def emptying_steps(slot: Slot, is_saved: bool, switch: str) -> Steps[Slot]:
    """No request that is under way outlives the catching up, and no check the emptying."""
    if slot.fault == WHOLE:
        cells = (FREE, FREE, *slot.cells[2:])
        trusts_a = slot.trusts_a and switch == "check_outlives_loss"
        yield "A is EMPTIED", slot._replace(cells=cells, fault=GONE_BACK, trusts_a=trusts_a)
    elif slot.fault == GONE_BACK:
        others = () if switch == "no_copying" else slot.cells[2:]
        first = slot.cells[0] or (SEAL if SEAL in (slot.cells[1], *others) else FREE)
        keeps_twin = slot.cells[1] and (first == ENTRY or switch == "seal_keeps_twin")
        twin = ENTRY if ENTRY in others and not keeps_twin else slot.cells[1]
        twin = SEAL if first == ENTRY and SEAL in others else twin
        stored = slot.stored if is_saved else NOBODY
        cells = (first, twin, *slot.cells[2:])
        yield "A catches up", Slot(cells, stored, NOBODY, slot.has_ended, CAUGHT_UP)


class Swaps(NamedTuple):
    """Ballot 1 has all its promises. Ballot 2 must find its value if that is ever chosen."""

    promised: tuple[int, ...] = (1,) * 6
    has_accepted: tuple[bool, ...] = (False,) * 6
    # The objects that have accepted ballot 1, and that have promised ballot 2 with no value.
    accepts: frozenset[int] = NOBODY
    empty_promises: frozenset[int] = NOBODY
    fault: int = WHOLE


def check_votes(switch: str, faults: Faults) -> Outcome:
    def forget(swaps: Swaps, objects: range, fault: int) -> Swaps:
        promised = tuple(0 if n in objects else it for n, it in enumerate(swaps.promised))
        accepted = tuple(it and n not in objects for n, it in enumerate(swaps.has_accepted))
        return swaps._replace(promised=promised, has_accepted=accepted, fault=fault)

    def steps(swaps: Swaps) -> Steps[Swaps]:
        for n in OBJECTS:
            may_accept = swaps.promised[n] == 1 or (
                switch == "accept_unpromised" and not swaps.promised[n]
            )
            if may_accept:
                accepted = replaced(swaps.has_accepted, n, True)
                yield (
                    f"{name(n)} accepts 1",
                    swaps._replace(has_accepted=accepted, accepts=swaps.accepts | {n}),
                )
            is_old = swaps.fault == GONE_BACK and n < 2 and switch != "no_marks"
            heard = swaps.empty_promises | (NOBODY if swaps.has_accepted[n] or is_old else {n})
            promised = replaced(swaps.promised, n, 2)
            yield f"{name(n)} promises 2", swaps._replace(promised=promised, empty_promises=heard)
        if swaps.fault == WHOLE and faults.kind == "loses":
            for n in OBJECTS:
                yield f"{name(n)} is LOST", forget(swaps, range(n, n + 1), CAUGHT_UP)
        if swaps.fault == WHOLE and faults.kind == "emptied":
            yield "A is EMPTIED", forget(swaps, range(2), GONE_BACK)

    def broken(swaps: Swaps) -> str | None:
        is_chosen = len(places_of(swaps.accepts, switch != "saved_without_twin")) >= 2
        is_missed = len(places_of(swaps.empty_promises, switch != "sealed_without_twin")) >= 2
        return "two manifests, and neither follows the other" if is_chosen and is_missed else None

    return search(Swaps(), steps, broken)
