"""Every state of a replica's log (Q1 to Q4).

There is an owner with two slots in flight, gatherers whose tides may not count, a drain, and a
sweeper.
"""

from itertools import product
from typing import NamedTuple

from .faults import Faults
from .search import (
    ENTRY,
    FREE,
    NOBODY,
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
# Stands for any set of places that is enough.
STORED = frozenset({-1})


class Log(NamedTuple):
    cells: Cells = (FREE,) * 3 * SLOTS
    # For each slot, the places that have acknowledged the owner's segment.
    acknowledged: tuple[frozenset[int], ...] = (NOBODY,) * SLOTS
    # The slots that the gatherer has read, and the places that lack a segment in the next.
    gathered: int = 0
    heard: frozenset[int] = NOBODY
    # The slots that were saved when the running drain began.
    drain: int | None = None
    # The slots that are in a tide which counts.
    counted: int = 0
    is_retired: bool = False
    is_healed: bool = False
    has_missed: bool = False

    @property
    def saved(self) -> int:
        return next((n for n, places in enumerate(self.acknowledged) if places != STORED), SLOTS)


def check(switch: str, faults: Faults) -> Outcome:
    def steps(log: Log) -> Steps[Log]:
        for slot, place in product(range(SLOTS), faults.places):
            yield from object_steps(log, slot, place, switch, faults)
        if not log.is_retired:
            yield from gatherer_steps(log, switch, faults)
        elif faults.kind == "healed" and not log.is_healed:
            # No answer outlives the healing.
            stale = tuple(it if it == STORED else NOBODY for it in log.acknowledged)
            answers = log.acknowledged if switch == "pause_outlives_heal" else stale
            cells = heal(log.cells, log.gathered, faults, switch)
            yield "healed", log._replace(is_healed=True, acknowledged=answers, cells=cells)

    def broken(log: Log) -> str | None:
        if log.is_retired and log.saved > log.counted:
            return "a saved write is lost"
        return "a drain misses a write" if log.has_missed else None

    return search(Log(), steps, broken)


def object_steps(log: Log, slot: int, place: int, switch: str, faults: Faults) -> Steps[Log]:
    cell, at = log.cells[3 * slot + place], label_of(slot, place)
    looks_unsealed = switch == "sweep_by_one_listing" and ENTRY in slot_of(log.cells, slot)
    is_garbage = slot < log.counted or (log.is_retired and (slot > log.counted or looks_unsealed))
    for label, cells in changes(log.cells, slot, place, faults, log.is_healed, is_garbage):
        yield label, log._replace(cells=cells)
    if cell == ENTRY and log.acknowledged[slot] != STORED:
        places = log.acknowledged[slot] | {place}
        places = STORED if len(places) >= (1 if switch == "stored_in_one" else 2) else places
        answers = replaced(log.acknowledged, slot, places)
        yield f"the owner hears {at}", log._replace(acknowledged=answers)
    if slot != log.gathered or log.is_retired:
        return
    is_third, is_draining = len(log.heard) == 2, log.drain is not None
    if cell == ENTRY and not (switch == "seals_outvote" and is_third and not is_draining):
        yield f"{at} is gathered", log._replace(gathered=slot + 1, heard=NOBODY)
    elif (
        cell == ENTRY
        or is_seal(cell, switch)
        or (cell == FREE and (is_draining or (switch == "third_only_read" and is_third)))
    ):
        yield f"no segment in {at}", log._replace(heard=log.heard | {place})


def gatherer_steps(log: Log, switch: str, faults: Faults) -> Steps[Log]:
    is_end = faults.are_all(log.heard, switch)
    if is_end and log.drain is None:
        yield "retired", log._replace(is_retired=True, counted=log.gathered, heard=NOBODY)
    is_hasty = len(log.heard) >= {"drain_by_one": 1, "drain_by_two": 2}.get(switch, 9)
    if log.drain is not None and (is_end or is_hasty):
        has_missed = log.gathered < log.drain
        yield "drained", log._replace(has_missed=has_missed, drain=None, heard=NOBODY)
    yield "a drain begins", log._replace(drain=log.saved, heard=NOBODY)
    yield "a tide counts", log._replace(counted=log.gathered)
    yield "takeover", log._replace(gathered=log.counted, heard=NOBODY, drain=None)
