"""Every state of a takeover in a quorum of one, which loses or damages any one object.

The old gatherer's last tide has a slot and a twin. Two standbys race to end the term: each seals
both objects, or finds the tide and stores it twice more, and then has the term's end chosen by the
vote and its twin. Any request may land at any time, and any process may stop for ever. A segment
and its twin obey the same rules as the tide.

python3 one_voter.py          the design and every switch
python3 one_voter.py SWITCH   the shortest way in which that switch fails
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from quorum.search import (
    DAMAGED,
    ENTRY,
    FREE,
    NOBODY,
    SEAL,
    Outcome,
    Steps,
    replaced,
    report,
    search,
)

SWITCHES = {
    "shown_on_one": "One object proves a tide.",
    "one_seal_ends": "One seal ends the term.",
    "seal_beats_twin": "A seal in the slot ends the term, though the twin has the tide.",
    "no_copy": "A tide that a standby has found is adopted as it is.",
    "one_promise": "A swap goes on with the promise of one object.",
    "one_acceptance": "One object's acceptance chooses a manifest.",
    "damage_stops": "A damaged object never stands for a seal.",
    "two_faults": "Two objects are lost or damaged. No rule survives that.",
}
TIDE_OBJECTS = ("the slot", "the twin", "the copy", "the copy's twin")
VOTE_OBJECTS = ("the vote", "the vote's twin")
PAIR = (0, 1)
ADOPTED, CUT_OFF = "adopted", "cut off"


class Vote(NamedTuple):
    promised: int = 0
    # The ballot, and what its manifest says of the tide and of the next gatherer.
    accepted: tuple[int, str] = (0, "")


class Standby(NamedTuple):
    ballot: int
    # What its seals have met in the slot and the twin.
    met: tuple[str, ...] = (FREE, FREE)
    copied: frozenset[int] = NOBODY
    promises: frozenset[int] = NOBODY
    found: tuple[int, str] = (0, "")
    proposal: str = ""
    acceptances: frozenset[int] = NOBODY


class State(NamedTuple):
    cells: tuple[str, ...] = (FREE,) * len(TIDE_OBJECTS)
    votes: tuple[Vote, ...] = (Vote(), Vote())
    standbys: tuple[Standby, ...] = (Standby(1), Standby(2))
    # The objects in which the gatherer or a reader may have met the tide.
    seen: frozenset[int] = NOBODY
    chosen: frozenset[str] = frozenset()
    faults: int = 0


class Model:
    def __init__(self, switch: str) -> None:
        self.switch = switch

    def are_enough(self, objects: frozenset[int], switch_for_one: str) -> bool:
        return len(objects) >= (1 if self.switch == switch_for_one else 2)

    def ending(self, standby: Standby) -> str | None:
        """What the standby may propose for the tide."""
        if self.switch == "seal_beats_twin" and standby.met == (SEAL, ENTRY):
            return CUT_OFF
        if ENTRY in standby.met:
            return ADOPTED if len(standby.copied) == 2 or self.switch == "no_copy" else None
        if self.switch == "one_seal_ends":
            return CUT_OFF if SEAL in standby.met else None
        others = (SEAL,) if self.switch == "damage_stops" else (SEAL, DAMAGED)
        return CUT_OFF if SEAL in standby.met and set(standby.met) <= set(others) else None

    def steps(self, state: State) -> Steps[State]:
        for n in PAIR:
            if state.cells[n] == FREE:
                cells = replaced(state.cells, n, ENTRY)
                after = state._replace(cells=cells, seen=state.seen | {n})
                yield f"the tide lands in {TIDE_OBJECTS[n]}", after
        for index, standby in enumerate(state.standbys):
            act = self.accept if standby.proposal else self.prepare
            for label, after, new in act(state, standby):
                standbys = replaced(state.standbys, index, new)
                yield f"standby {standby.ballot} {label}", after._replace(standbys=standbys)
        if state.faults < (2 if self.switch == "two_faults" else 1):
            yield from self.faults(state._replace(faults=state.faults + 1))

    def prepare(self, state: State, me: Standby) -> Iterator[tuple[str, State, Standby]]:
        for n in PAIR:
            if not me.met[n]:
                met = state.cells[n] or SEAL
                after = state._replace(cells=replaced(state.cells, n, met))
                both = replaced(me.met, n, met)
                # A standby that has found the tide needs no other answer.
                is_found = ENTRY in both and self.switch != "seal_beats_twin"
                new = me._replace(met=(ENTRY, ENTRY) if is_found else both)
                yield f"meets {met} in {TIDE_OBJECTS[n]}", after, new
            # The copy and its twin are alike, so their order is fixed.
            if ENTRY in me.met and n == len(me.copied):
                after = state._replace(cells=replaced(state.cells, 2 + n, ENTRY))
                yield f"stores {TIDE_OBJECTS[2 + n]}", after, me._replace(copied=me.copied | {n})
            vote = state.votes[n]
            if n not in me.promises and vote.promised < me.ballot:
                votes = replaced(state.votes, n, vote._replace(promised=me.ballot))
                new = me._replace(promises=me.promises | {n}, found=max(me.found, vote.accepted))
                yield f"is promised {VOTE_OBJECTS[n]}", state._replace(votes=votes), new
        ending = self.ending(me)
        if ending and self.are_enough(me.promises, "one_promise"):
            proposal = me.found[1] or f"{ending} by {me.ballot}"
            yield f"proposes: {proposal}", state, Standby(me.ballot, proposal=proposal)

    def accept(self, state: State, me: Standby) -> Iterator[tuple[str, State, Standby]]:
        for n in PAIR:
            if n not in me.acceptances and state.votes[n].promised <= me.ballot:
                vote, acceptances = Vote(me.ballot, (me.ballot, me.proposal)), me.acceptances | {n}
                after = state._replace(votes=replaced(state.votes, n, vote))
                if self.are_enough(acceptances, "one_acceptance"):
                    after = after._replace(chosen=state.chosen | {me.proposal})
                new = me._replace(acceptances=acceptances)
                yield f"is accepted by {VOTE_OBJECTS[n]}", after, new

    def faults(self, state: State) -> Steps[State]:
        for n, name in enumerate(TIDE_OBJECTS):
            for label, left in (("LOST", FREE), ("DAMAGED", DAMAGED)) if state.cells[n] else ():
                yield f"{name} is {label}", state._replace(cells=replaced(state.cells, n, left))
        # A damaged vote is read as a missing one, and overwritten.
        for n, name in enumerate(VOTE_OBJECTS):
            if state.votes[n] != Vote():
                yield f"{name} is LOST", state._replace(votes=replaced(state.votes, n, Vote()))

    def broken(self, state: State) -> str | None:
        is_shown = self.are_enough(state.seen, "shown_on_one")
        if len(state.chosen) > 1:
            return "the term has two successors"
        ending = "".join(state.chosen)
        if is_shown and ending.startswith(CUT_OFF):
            return "a tide that was shown is cut off"
        if (is_shown or ending.startswith(ADOPTED)) and ENTRY not in state.cells:
            return "a tide that counts cannot be read"
        is_stuck = (
            all(it.met) and ENTRY not in it.met and not self.ending(it) for it in state.standbys
        )
        return "no takeover can end the term" if any(is_stuck) else None

    def check(self) -> Outcome:
        return search(State(), self.steps, self.broken)


if __name__ == "__main__":
    sys.exit(report(SWITCHES, lambda switch: Model(switch).check()))
