"""Every state of three swaps of the manifest (Q9). This is CASPaxos.

Each swap appends its ballot to the value. A place's GET and compare-and-swap are one step, which
may be repeated at any time. So a vote that is lost can come back in each of its older states.
"""

from itertools import pairwise, product
from typing import NamedTuple

from .faults import Faults
from .search import NOBODY, Outcome, Steps, replaced, search

SWAPS = 3
PROMISING, ACCEPTING, CHOSEN = range(3)


class Vote(NamedTuple):
    promised: int = 0
    accepted: int = 0


class Swap(NamedTuple):
    phase: int = PROMISING
    heard: frozenset[int] = NOBODY
    # The ballot of the value that this swap will change.
    best: int = 0
    value: tuple[int, ...] = ()


class Register(NamedTuple):
    votes: tuple[Vote, ...] = (Vote(),) * 3
    # A swap's ballot is its index plus one.
    swaps: tuple[Swap, ...] = (Swap(),) * SWAPS

    def value_of(self, ballot: int) -> tuple[int, ...]:
        return self.swaps[ballot - 1].value if ballot else ()

    def with_vote(self, place: int, vote: Vote) -> "Register":
        return Register(replaced(self.votes, place, vote), self.swaps)

    def with_swap(self, ballot: int, swap: Swap) -> "Register":
        return Register(self.votes, replaced(self.swaps, ballot - 1, swap))


def check(switch: str, faults: Faults) -> Outcome:
    def steps(register: Register) -> Steps[Register]:
        for place in filter(faults.forgets, faults.places):
            yield f"{'ABC'[place]} is LOST", register.with_vote(place, Vote())
        for place, ballot in product(faults.places, range(1, SWAPS + 1)):
            yield from request_steps(register, place, ballot, switch)
        for ballot, swap in enumerate(register.swaps, 1):
            if swap.phase == PROMISING and faults.are_all(swap.heard, switch):
                proposal = Swap(ACCEPTING, value=(*register.value_of(swap.best), ballot))
                yield f"{ballot} proposes", register.with_swap(ballot, proposal)

    def broken(register: Register) -> str | None:
        chosen = [swap.value for swap in register.swaps if swap.phase == CHOSEN]
        is_fork = any(later[: len(earlier)] != earlier for earlier, later in pairwise(chosen))
        return "two manifests, and neither follows the other" if is_fork else None

    return search(Register(), steps, broken)


def request_steps(register: Register, place: int, ballot: int, switch: str) -> Steps[Register]:
    vote, swap, at = register.votes[place], register.swaps[ballot - 1], "ABC"[place]
    if ballot < (vote.accepted if switch == "no_promise" else vote.promised):
        return
    promised, heard = register.with_vote(place, Vote(ballot, vote.accepted)), swap.heard | {place}
    yield f"promise {ballot} lands in {at}", promised
    if swap.phase == PROMISING:
        best = max(swap.best, vote.accepted)
        if switch == "newest_by_generation":
            best = max(swap.best, vote.accepted, key=lambda it: len(register.value_of(it)))
        yield f"{at} promises {ballot}", promised.with_swap(ballot, Swap(PROMISING, heard, best))
        return
    is_chosen = swap.phase == CHOSEN or len(heard) >= (1 if switch == "stored_in_one" else 2)
    swap = Swap(CHOSEN, value=swap.value) if is_chosen else swap._replace(heard=heard)
    accepted = register.with_vote(place, Vote(ballot, ballot))
    yield f"{at} accepts {ballot}", accepted.with_swap(ballot, swap)
