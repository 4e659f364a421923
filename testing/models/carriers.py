#!/usr/bin/env python3
"""Every way to save a segment and to end its log before it, with one bucket and with three.

A write is saved once a majority has its segment, and a majority has the next, which carries it
(rules Q3 and X8). A sealer or a drain ends the log before that segment if a majority shows neither
(Q4).

Each object decides one race: either the owner's PUT is acknowledged, or the ender finds no segment.
Only an object that is lost can give both answers, in either order. No rule orders one object's race
against another's, so the model tries every combination. Emptied places are left to `quorum/`.
"""

from __future__ import annotations

import sys
from enum import Enum, auto
from itertools import product
from typing import NamedTuple


class Race(Enum):
    UNDECIDED = auto()
    OWNER = auto()
    ENDER = auto()
    LOST = auto()


class Rules(NamedTuple):
    losses: int = 1
    # How many places fewer than a majority may have the carrier. `None` needs no carrier.
    carrier_slack: int | None = 0
    slots_examined: int = 2


Place = tuple[Race, Race]

SWITCHES = {
    "saved_without_carrier": Rules(carrier_slack=None),
    "carrier_in_fewer_places": Rules(carrier_slack=1),
    "end_at_one_slot": Rules(slots_examined=1),
    "two_losses": Rules(losses=2),
}


def is_saved(places: tuple[Place, ...], rules: Rules) -> bool:
    majority = len(places) // 2 + 1
    segment, carrier = (
        sum(it[slot] in (Race.OWNER, Race.LOST) for it in places) for slot in (0, 1)
    )
    is_carried = rules.carrier_slack is None or carrier >= majority - rules.carrier_slack
    return segment >= majority and is_carried


def has_ended(places: tuple[Place, ...], rules: Rules) -> bool:
    """Each slot may be decided without another place."""
    return all(
        sum(it[slot] in (Race.ENDER, Race.LOST) for it in places) > len(places) // 2
        for slot in range(rules.slots_examined)
    )


def find_lost_write(buckets: int, rules: Rules) -> tuple[Place, ...] | None:
    for places in product(product(Race, Race), repeat=buckets):
        losses = sum(place.count(Race.LOST) for place in places)
        if losses <= rules.losses and is_saved(places, rules) and has_ended(places, rules):
            return places
    return None


def main() -> int:
    surprises = 0
    for buckets, (name, rules) in product((1, 3), [("the design", Rules()), *SWITCHES.items()]):
        loss = find_lost_write(buckets, rules)
        is_expected = (loss is not None) == (name in SWITCHES)
        surprises += not is_expected
        outcome = "is safe" if loss is None else f"loses at {[[r.name for r in p] for p in loss]}"
        print(f"{buckets} buckets: {name} {outcome}{'' if is_expected else '  UNEXPECTED'}")
    return 1 if surprises else 0


if __name__ == "__main__":
    sys.exit(main())
