"""A breadth-first search of every state, and the slots that two of the small models share."""

from collections import deque
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from .faults import Faults

State = TypeVar("State", bound=Hashable)
Item = TypeVar("Item")
# What happens, and the state that follows.
Steps = Iterator[tuple[str, State]]
Trace = Callable[[], str]

FREE, ENTRY, SEAL, DAMAGED = "", "entry", "seal", "damaged"
NOBODY: frozenset[int] = frozenset()
# What each of three places holds in each slot of a log, slot by slot.
Cells = tuple[str, ...]


@dataclass
class Outcome:
    is_broken: bool
    text: str
    trace: str = ""


def reachable(
    start: State, steps: Callable[[State], Steps[State]]
) -> Iterator[tuple[State, Trace]]:
    """Every state, nearest first, with a function that tells the way to it."""
    came_from: dict[State, tuple[State, str] | None] = {start: None}

    def trace(state: State) -> str:
        labels: list[str] = []
        while step := came_from[state]:
            state, label = step
            labels.insert(0, label)
        return "; ".join(labels)

    queue = deque([start])
    while queue:
        state = queue.popleft()
        yield state, partial(trace, state)
        for label, following in steps(state):
            if following not in came_from:
                came_from[following] = state, label
                queue.append(following)


def search(
    start: State, steps: Callable[[State], Steps[State]], broken: Callable[[State], str | None]
) -> Outcome:
    count = 0
    for state, trace in reachable(start, steps):
        if why := broken(state):
            return Outcome(True, why, trace())
        count += 1
    return Outcome(False, f"{count} states")


def replaced(items: tuple[Item, ...], index: int, item: Item) -> tuple[Item, ...]:
    return (*items[:index], item, *items[index + 1 :])


def slot_of(cells: Cells, slot: int) -> Cells:
    return cells[3 * slot : 3 * slot + 3]


def label_of(slot: int, place: int) -> str:
    return f"{slot + 1}{'ABC'[place]}"


def changes(
    cells: Cells, slot: int, place: int, faults: Faults, is_healed: bool, is_garbage: bool
) -> Steps[Cells]:
    """What can happen to one object at any time. Seals come from any number of stale sealers."""
    index, at = 3 * slot + place, label_of(slot, place)
    if not cells[index]:
        yield f"entry lands in {at}", replaced(cells, index, ENTRY)
        yield f"seal lands in {at}", replaced(cells, index, SEAL)
        return
    if faults.forgets(place, is_healed):
        yield f"{at} is LOST", replaced(cells, index, FREE)
    if faults.damages(place):
        yield f"{at} is DAMAGED", replaced(cells, index, DAMAGED)
    if is_garbage:
        yield f"{at} is swept", replaced(cells, index, FREE)


def is_seal(cell: str, switch: str) -> bool:
    """A damaged object is no answer, so it counts as its place's silence."""
    return cell == SEAL or (cell == DAMAGED and switch == "damage_is_seal")


def heal(cells: Cells, slot: int, faults: Faults, switch: str) -> Cells:
    """Q14: the seal that ended a log replaces whatever the other places have in its slot."""
    for place in faults.places:
        index = 3 * slot + place
        if switch != "no_heal" and not (switch == "heal_only_free" and cells[index]):
            cells = replaced(cells, index, SEAL)
    return cells
