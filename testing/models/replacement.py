#!/usr/bin/env python3
"""Every reachable state of a place's mark, and of its replacement: Q27, Q28 and Q35.

**The mark.** Two rivals prepare one list, and either may pause at any step. One PUT may land again
at any later time, and a revision is only the object's contents, as in S3. Once the list is in use,
the place is emptied. It must never be sound again. Enough repeats would replay the mark's whole
history, which is a rollback that nothing shows.
The other two places are one record of its counter.

**The replacement.** Place 0 is emptied, at any time, and is then replaced. An owner writes one
segment in the old list, and one in the new. Its PUTs and checks may be late by any time. A reader
that begins after a save must not find that segment absent, whichever place it does without.
Leases and seals are left to `quorum/`: here each check follows its answer.
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from exhaustive import put, search

GONE = -1
PLACES = range(3)
NOBODY: frozenset[int] = frozenset()


class Rival(NamedTuple):
    step: int = 0
    record: int = 0  # as it was last read
    counter: int = GONE  # as it was last read


class Life(NamedTuple):
    counter: int = GONE
    creator: int = 0
    record: int = 0
    rivals: tuple[Rival, ...] = (Rival(), Rival())
    sent: frozenset[tuple[int, int, int]] = frozenset()  # the creator, old and new counter of each
    repeats: int = 0
    is_used: bool = False
    was_emptied: bool = False


def is_sound(counter: int, record: int) -> bool:
    return counter >= max(record, 1)


def rival_steps(switch: str, s: Life, who: int) -> Iterator[tuple[str, Life]]:
    me = s.rivals[who]
    rounds = {"no_round": 0, "one_round": 1}.get(switch, 2)
    plan = ["read", "create", "first raise", *["read", "raise", "record"] * rounds, "use"]
    if me.step == len(plan):
        return
    action, me = plan[me.step], me._replace(step=me.step + 1)
    is_new = me.record == 0

    def store(old: int, new: int) -> Life:
        creator = who if old == GONE and switch != "no_creator" else s.creator
        sent = s._replace(sent=s.sent | {(creator, old, new)})
        return sent._replace(creator=creator, counter=new) if s.counter == old else sent

    if action == "read":
        me = me._replace(record=s.record, counter=s.counter)
    elif action == "create" and is_new and me.counter == GONE:
        s = store(GONE, 0)
    elif action == "first raise" and is_new and s.counter == 0:
        s = store(0, 1)
    elif action == "raise" and is_sound(me.counter, me.record) and is_sound(s.counter, me.record):
        s = store(s.counter, max(s.counter, me.counter + 1))
    elif action == "record" and is_sound(me.counter, me.record):
        s = s._replace(record=max(s.record, me.counter))
    elif action == "use":
        s = s._replace(is_used=s.is_used or is_sound(s.counter, s.record))
    yield f"rival {who}: {action}", s._replace(rivals=put(s.rivals, who, me))


def check_mark(switch: str) -> str:
    max_repeats = 2 if switch == "limit_two_repeats" else 1

    def steps(s: Life) -> Iterator[tuple[str, Life]]:
        for who in range(2):
            yield from rival_steps(switch, s, who)
        for creator, old, new in sorted(s.sent):
            if (
                s.counter == old
                and (old == GONE or s.creator == creator)
                and s.repeats < max_repeats
            ):
                landed = s._replace(creator=creator, counter=new, repeats=s.repeats + 1)
                yield f"the PUT of {new} lands again", landed
        if s.is_used and not s.was_emptied:
            yield "the place is emptied", s._replace(counter=GONE, was_emptied=True)

    def broken(s: Life) -> str | None:
        is_revived = s.was_emptied and is_sound(s.counter, s.record)
        return "an emptied place is sound again" if is_revived else None

    return search(Life(), steps, broken)


class Slot(NamedTuple):
    """One segment, and what its owner and a reader know. Each set has places."""

    holders: frozenset[int] = NOBODY
    answered: frozenset[int] = NOBODY
    counted: frozenset[int] = NOBODY
    denied: frozenset[int] = NOBODY
    confirmed: frozenset[int] = NOBODY
    is_in_snapshot: bool = False

    def is_saved(self) -> bool:
        return len(self.counted) >= 2


class Quorum(NamedTuple):
    slots: tuple[Slot, ...] = (Slot(), Slot())  # by the version of their list
    marks: tuple[frozenset[int], ...] = (frozenset(PLACES), NOBODY)  # the sound places of each list
    phase: str = "healthy"


def slot_steps(switch: str, s: Quorum, version: int) -> Iterator[tuple[str, Slot]]:
    slot, sound = s.slots[version], s.marks[version]
    if switch == "one_mark_for_all_lists":
        sound = s.marks[0] | s.marks[1]
    # With a new id in the same list, the owner's check of the old id fails.
    owners_sound = sound - {0} if switch == "refill_with_new_id" and s.phase == "ended" else sound
    for place in PLACES:
        here = {place}
        stored = slot._replace(holders=slot.holders | here, answered=slot.answered | here)
        yield f"segment {version} lands in {place}", stored
        if place in slot.answered and place in owners_sound:
            yield f"the owner checks {place}", slot._replace(counted=slot.counted | here)
        if slot.is_saved() and place not in slot.holders:
            yield f"{place} lacks segment {version}", slot._replace(denied=slot.denied | here)
        if place in slot.denied and place in sound:
            yield f"the reader checks {place}", slot._replace(confirmed=slot.confirmed | here)
    if slot.holders & sound:
        yield f"segment {version} is folded", slot._replace(is_in_snapshot=True)


def compactor_steps(switch: str, s: Quorum) -> Iterator[tuple[str, Quorum]]:
    old, everyone = s.slots[0], frozenset(PLACES)
    if s.phase == "healthy":
        slots = put(s.slots, 0, old._replace(holders=old.holders - {0}))
        yield "place 0 is emptied", Quorum(slots, (everyone - {0}, NOBODY), "emptied")
    elif s.phase == "emptied" and switch.startswith("refill"):
        slots = put(s.slots, 0, old._replace(holders=old.holders | {0}) if old.holders else old)
        yield "place 0 is refilled", Quorum(slots, (everyone, NOBODY), "ended")
    elif s.phase == "emptied":
        yield "the new list gets marks", s._replace(marks=(s.marks[0], everyone), phase="prepared")
    elif s.phase == "prepared":
        yield "the move begins", s._replace(phase="moving")
    elif s.phase == "moving" and (old.is_in_snapshot or switch == "end_before_covered"):
        yield "the move ends", s._replace(marks=(NOBODY, everyone), phase="ended")


def check_replacement(switch: str) -> str:
    def steps(s: Quorum) -> Iterator[tuple[str, Quorum]]:
        yield from compactor_steps(switch, s)
        has_new_list = s.phase in ("moving", "ended") and bool(s.marks[1])
        for version in range(2 if has_new_list else 1):
            for label, slot in slot_steps(switch, s, version):
                yield label, s._replace(slots=put(s.slots, version, slot))

    def broken(s: Quorum) -> str | None:
        for slot, sound in zip(s.slots, s.marks, strict=True):
            if slot.is_saved() and not slot.is_in_snapshot:
                if len(slot.confirmed) >= 2:
                    return "a saved segment is found absent"
                if not slot.holders & sound:
                    return "a saved segment is in no sound place of its list"
        return None

    return search(Quorum(), steps, broken)


CASES = (
    (check_mark, "no_round one_round no_creator limit_two_repeats"),
    (check_replacement, "refill refill_with_new_id one_mark_for_all_lists end_before_covered"),
)


def main() -> int:
    surprises = 0
    for check, switches in CASES:
        for switch in ["design", *switches.split()]:
            result = check(switch)
            is_wrong = result.startswith("FAILS") == (switch == "design")
            surprises += is_wrong
            print(f"{check.__name__} {switch}: {result}{'   <-- UNEXPECTED' * is_wrong}")
    return 1 if surprises else 0


if __name__ == "__main__":
    sys.exit(main())
