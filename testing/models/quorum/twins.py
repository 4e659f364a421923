"""Every state of one slot, and of two swaps, with two objects in each place (Q6 and Q26).

Any place may go unheard at any step, while another loses an object. `leases` and `ballots` have
places that are emptied. The other models take a place's two objects for one.
"""

from typing import NamedTuple

from .faults import Faults
from .search import ENTRY, FREE, NOBODY, SEAL, Cells, Outcome, Steps, replaced, search

# Object `n` is in place `n // 2`, and is the twin if `n` is odd.
OBJECTS = range(6)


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
    has_lost: bool = False


def check_slot(switch: str, faults: Faults) -> Outcome:
    def is_saved(slot: Slot) -> bool:
        if switch == "saved_without_twin":
            return len(places_of(slot.stored, needs_twin=False)) >= 2
        if switch == "three_objects_prove":
            return len(slot.stored) >= 3
        return is_proof(slot.stored)

    def steps(slot: Slot) -> Steps[Slot]:
        for n, cell in enumerate(slot.cells):
            at = name(n)
            for new in (ENTRY, SEAL) if not cell else ():
                yield f"{new} lands in {at}", slot._replace(cells=replaced(slot.cells, n, new))
            if cell == ENTRY:
                yield f"the owner hears {at}", slot._replace(stored=slot.stored | {n})
            if cell == SEAL:
                yield f"the sealer hears {at}", slot._replace(sealed=slot.sealed | {n})
            if cell and not slot.has_lost and faults.kind == "loses":
                cells = replaced(slot.cells, n, FREE)
                yield f"{at} is LOST", slot._replace(cells=cells, has_lost=True)
        if len(places_of(slot.sealed, switch != "sealed_without_twin")) >= 2:
            yield "the log ends", slot._replace(has_ended=True)

    def broken(slot: Slot) -> str | None:
        return "a saved entry is cut off" if slot.has_ended and is_saved(slot) else None

    return search(Slot(), steps, broken)


class Swaps(NamedTuple):
    """Ballot 1 has its promises. Ballot 2 must find its value if that is ever chosen."""

    promised: tuple[int, ...] = (1,) * 6
    has_accepted: tuple[bool, ...] = (False,) * 6
    # The objects that have accepted ballot 1, and that have promised ballot 2 with no value.
    accepts: frozenset[int] = NOBODY
    empty_promises: frozenset[int] = NOBODY
    has_lost: bool = False


def check_votes(switch: str, faults: Faults) -> Outcome:
    def forget(swaps: Swaps, n: int) -> Swaps:
        promised, accepted = replaced(swaps.promised, n, 0), replaced(swaps.has_accepted, n, False)
        return swaps._replace(promised=promised, has_accepted=accepted, has_lost=True)

    def steps(swaps: Swaps) -> Steps[Swaps]:
        for n in OBJECTS:
            if swaps == Swaps():
                yield f"{name(n)} has missed 1", Swaps(replaced(swaps.promised, n, 0))
            may_follow = swaps.promised[n] == 0 or switch == "any_vote_follows_its_twin"
            if swaps.promised[n] == 1 or (may_follow and n ^ 1 in swaps.accepts):
                accepted = replaced(swaps.has_accepted, n, True)
                yield (
                    f"{name(n)} accepts 1",
                    swaps._replace(has_accepted=accepted, accepts=swaps.accepts | {n}),
                )
            heard = swaps.empty_promises | (NOBODY if swaps.has_accepted[n] else {n})
            promised = replaced(swaps.promised, n, 2)
            yield f"{name(n)} promises 2", swaps._replace(promised=promised, empty_promises=heard)
            if not swaps.has_lost and faults.kind == "loses":
                yield f"{name(n)} is LOST", forget(swaps, n)

    def broken(swaps: Swaps) -> str | None:
        is_chosen = len(places_of(swaps.accepts, switch != "saved_without_twin")) >= 2
        is_missed = len(places_of(swaps.empty_promises, switch != "sealed_without_twin")) >= 2
        return "two manifests, and neither follows the other" if is_chosen and is_missed else None

    return search(Swaps(), steps, broken)
