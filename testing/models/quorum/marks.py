"""Every state of the counters in three marks, of which A's is rolled back once (Q27).

In each round, the keeper hears any two places or all three, and each of its writes may be lost.
Or a rival pauses, and writes much later by what it has heard. Two things must hold:

- No place that has kept its mark is ever unsound.
- A rollback stays evident once it is, whichever place is heard afterwards. A paused rival may undo
  one step, so beside one this holds for a rollback of one more round.

A rollback of three whole rounds must be evident. The first may only make up for a lost write.
"""

from itertools import combinations, product
from typing import NamedTuple

from .faults import Faults
from .search import Outcome, Steps, replaced, search

PLACES = range(3)
GROUPS = [*combinations(PLACES, 2), tuple(PLACES)]
MAX_ROUNDS = 4


class Mark(NamedTuple):
    counters: tuple[int, ...] = (1, 1, 1)
    pairs: tuple[int, ...] = (0, 0, 0)


Marks = tuple[Mark, ...]


class World(NamedTuple):
    marks: Marks = (Mark(),) * 3
    backup: Mark | None = None
    paused: tuple[Marks, tuple[int, ...]] | None = None  # what a rival has heard, and from whom
    rounds: int = 0
    undone: tuple[tuple[int, ...], ...] = ()  # the groups of the last whole rounds since the backup
    is_rolled_back: bool = False
    must_show: bool = False


def lag(place: int, mark: Mark, others: dict[int, Mark]) -> int:
    """How far `mark` is behind what `others` show. It is sound at 0 or below."""
    return max(
        max(it.counters[place] - mark.counters[place], it.pairs[place] - 1 - mark.pairs[other])
        for other, it in others.items()
        if other != place
    )


def raised(switch: str, place: int, mark: Mark, heard: dict[int, Mark]) -> Mark:
    """What one round makes of `mark`."""
    sound = {index: it for index, it in heard.items() if lag(index, it, heard) <= 0}
    is_full = len(heard) == 3
    if (
        place not in sound
        or lag(place, mark, heard) > 0
        or (switch == "all_or_none" and not is_full)
    ):
        return mark
    was = heard[place]
    is_older = any(now < then for now, then in zip(sum(mark, ()), sum(was, ()), strict=True))
    if is_older and switch != "raises_what_has_gone_back":
        return mark
    counters, pairs = list(mark.counters), list(mark.pairs)
    for other, it in sound.items():
        counters[other] = max(counters[other], it.counters[other])
    if is_full or switch == "two_raise_counters":
        counters[place] = max(counters[place], 1 + max(max(it.counters) for it in heard.values()))
    elif len(sound) == 2:
        (other,) = set(sound) - {place}
        step = 1 + min(heard[place].pairs[other], heard[other].pairs[place])
        pairs[other] = max(pairs[other], step)
    return Mark(tuple(counters), tuple(pairs))


def check(switch: str, faults: Faults) -> Outcome:
    def rounds(world: World, seen: Marks, group: tuple[int, ...]) -> Steps[tuple[Marks, bool]]:
        heard = {index: seen[index] for index in group}
        outcomes = (True,) if faults.kind == "paused" else (True, False)
        for lands in product(outcomes, repeat=len(group)):
            marks, written = (
                world.marks,
                [it for it, does in zip(group, lands, strict=True) if does],
            )
            for place in written:
                marks = replaced(marks, place, raised(switch, place, marks[place], heard))
            yield f"{group} are heard and {written} written", (marks, all(lands))

    def steps(world: World) -> Steps[World]:
        for group in GROUPS if world.rounds < MAX_ROUNDS + (faults.kind == "paused") else ():
            for label, (marks, is_whole) in rounds(world, world.marks, group):
                counts = is_whole and 0 in group and world.backup and not world.is_rolled_back
                undone = (*world.undone, group)[-3:] if counts else ()
                yield label, world._replace(marks=marks, rounds=world.rounds + 1, undone=undone)
            if faults.kind == "paused" and world.rounds == 1 and not world.paused:
                yield (
                    f"a rival hears {group}",
                    world._replace(paused=(world.marks, group), rounds=2),
                )
        if world.paused:
            for label, (marks, _) in rounds(world, *world.paused):
                yield f"the rival resumes: {label}", world._replace(marks=marks, paused=None)
        if not world.backup and not world.is_rolled_back:
            yield "A is backed up", world._replace(backup=world.marks[0])
        if world.backup:
            is_long = len(world.undone) == 3 and len(set(world.undone)) == 1
            behind = lag(0, world.backup, dict(enumerate(world.marks)))
            must_show = behind > 1 if faults.kind == "paused" else behind > 0 or is_long
            marks = replaced(world.marks, 0, world.backup)
            yield (
                "A is ROLLED BACK",
                World(marks, None, world.paused, world.rounds, (), True, must_show),
            )

    def broken(world: World) -> str | None:
        marks = dict(enumerate(world.marks))
        unsound = {place for place in PLACES if lag(place, marks[place], marks) > 0}
        if unsound - ({0} if world.is_rolled_back else set()):
            return "a place that has forgotten nothing is unsound"
        return "a rollback leaves no trace" if world.must_show and not unsound else None

    return search(World(), steps, broken)
