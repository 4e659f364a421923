"""Every state of two standbys that end one term, while a place forgets (Q33 and Q34).

Place B has the term's last tide and place C a seal, so place A decides whether the tide counts. It
is emptied or rolled back, and its mark shows that. The other two need no checks, which adds runs.
There is no clock: after a fence's wait no lease is left, as `leases` shows.
"""

from enum import IntEnum
from typing import NamedTuple

from .faults import Faults
from .search import ENTRY, FREE, NOBODY, SEAL, Outcome, Steps, replaced, search

A = 0
BALLOTS = (1, 2)


class Fence(IntEnum):
    NONE = 0
    WRITTEN = 1
    # Every lease has ended.
    IN_FORCE = 2
    # A check has followed that, and the seal.
    CONFIRMED = 3


class End(IntEnum):
    UNKNOWN = 0
    BEFORE_THE_TIDE = 1
    AFTER_THE_TIDE = 2


class Vote(NamedTuple):
    promised: int = 0
    accepted: tuple[int, End] = (0, End.UNKNOWN)


class Standby(NamedTuple):
    # The places that have granted its present request: the promise, and then the proposal.
    granted: frozenset[int] = NOBODY
    is_a_checked: bool = False
    highest: tuple[int, End] = (0, End.UNKNOWN)
    proposal: End = End.UNKNOWN

    def has_majority(self, needs_check: bool) -> bool:
        doubted = {A} if needs_check and not self.is_a_checked else set()
        return len(self.granted - doubted) >= 2


class World(NamedTuple):
    slot: str = FREE
    is_sound: bool = True
    was_sealed: bool = False
    fence: Fence = Fence.NONE
    tide_counts: bool = False
    votes: tuple[Vote, ...] = (Vote(),) * 3
    standbys: tuple[Standby, ...] = (Standby(),) * 2


def place_steps(world: World) -> Steps[World]:
    if world.slot == FREE:
        counts = world.tide_counts or world.fence < Fence.IN_FORCE
        yield "tide lands", world._replace(slot=ENTRY, tide_counts=counts)
        yield "seal lands", world._replace(slot=SEAL, was_sealed=True)
    may_advance = (world.is_sound, True, world.is_sound and world.was_sealed, False)[world.fence]
    if may_advance:
        fence = Fence(world.fence + 1)
        yield f"fence is {fence.name}", world._replace(fence=fence)
    if world.is_sound:
        yield "mark is LOST", world._replace(is_sound=False)
        return
    yield "slot is LOST", world._replace(slot=FREE)
    for old in (Vote(), Vote(promised=1)):
        yield (
            f"vote GOES BACK to {old.promised}",
            world._replace(votes=replaced(world.votes, A, old)),
        )


def proposals(world: World, me: Standby, switch: str) -> list[End]:
    if me.proposal or not me.has_majority(switch != "promise_unchecked"):
        return []
    if me.highest[1]:
        return [me.highest[1]]
    is_sealed = world.fence is Fence.CONFIRMED or (
        switch == "proposes_early" and world.fence is Fence.IN_FORCE and world.was_sealed
    )
    return [End.AFTER_THE_TIDE, *[End.BEFORE_THE_TIDE] * is_sealed]


def standby_steps(world: World, ballot: int, switch: str) -> Steps[World]:
    me = world.standbys[ballot - 1]

    def after(standby: Standby, votes: tuple[Vote, ...] = world.votes) -> World:
        return world._replace(standbys=replaced(world.standbys, ballot - 1, standby), votes=votes)

    for end in proposals(world, me, switch):
        yield f"{ballot} proposes {end.name}", after(Standby(proposal=end))
    if A in me.granted and world.is_sound:
        yield f"{ballot} checks A", after(me._replace(is_a_checked=True))
    for place, vote in enumerate(world.votes):
        name, granted = "ABC"[place], me._replace(granted=me.granted | {place})
        if vote.promised < ballot:
            heard = me if me.proposal else granted._replace(highest=max(me.highest, vote.accepted))
            votes = replaced(world.votes, place, vote._replace(promised=ballot))
            yield f"{name} promises {ballot}", after(heard, votes)
        elif vote.promised == ballot and me.proposal:
            votes = replaced(world.votes, place, Vote(ballot, (ballot, me.proposal)))
            yield f"{name} accepts {ballot}", after(granted, votes)


def check(switch: str, _: Faults) -> Outcome:
    ever_chosen: set[End] = set()

    def steps(world: World) -> Steps[World]:
        yield from place_steps(world)
        for ballot in BALLOTS:
            yield from standby_steps(world, ballot, switch)

    def broken(world: World) -> str | None:
        accepted = (
            it for it in world.standbys if it.has_majority(switch != "acceptance_unchecked")
        )
        chosen = {it.proposal for it in accepted if it.proposal}
        ever_chosen.update(chosen)
        if End.BEFORE_THE_TIDE in chosen and world.tide_counts:
            return "a tide that counts is cut off"
        return "two ends are chosen" if len(chosen) > 1 else None

    outcome = search(World(), steps, broken)
    assert outcome.is_broken or len(ever_chosen) == 2, (
        "it is safe only because an end is never chosen"
    )
    return outcome
