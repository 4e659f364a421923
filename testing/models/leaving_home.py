"""Every state in which a sole voter hands its database on: to a mirror, or to three voters.

The gatherer's last tide goes to the home and to both mirrors. A standby may seal it at home, have
its own term chosen, and store a tide before that term is published. An operator promotes a mirror,
or makes the three a quorum. Any request may land at any time, and any process may stop for ever.
Lost objects are left to one_voter.py.

python3 leaving_home.py          the design and every switch
python3 leaving_home.py SWITCH   the shortest way in which that switch fails
"""

import sys
from typing import NamedTuple

from quorum.search import ENTRY, FREE, SEAL, Outcome, Steps, replaced, report, search

SWITCHES = {
    "votes_stay_open": "A promotion freezes the manifest, and does not close the votes.",
    "published_terms": "A promotion takes the terms from the manifest that it has frozen.",
    "no_seal": "A promotion copies the tides, and does not seal the last term.",
    "old_votes_go_on": "The home's votes choose a term after they have chosen the move.",
    "mirrors_prove": "After the move, any two places prove a tide of the home's term.",
    "mirrors_seal": "After the move, seals in any two places end the home's term.",
}
PLACES = ("the home", "one mirror", "the other mirror")
TERMS = ("the first term", "the standby's term")
RUNNING, FROZEN, ENDING = "running", "frozen", "ending"


class State(NamedTuple):
    # For each term, what each place holds in its one slot.
    slots: tuple[tuple[str, ...], ...] = ((FREE,) * len(PLACES),) * len(TERMS)
    # The last term that the votes have chosen, and the last that is published.
    chosen: int = 0
    published: int = 0
    are_votes_closed: bool = False
    is_moved: bool = False
    stage: str = RUNNING
    # The term that the operator, or the quorum's first standby, takes for the last.
    last: int = 0
    shown: frozenset[int] = frozenset()
    # The terms whose tides the database goes on with, once that is decided.
    kept: frozenset[int] | None = None


class Model(NamedTuple):
    switch: str

    def steps(self, state: State) -> Steps[State]:
        yield from self.servers(state)
        if state.kept is None:
            yield from self.operator(state)

    def servers(self, state: State) -> Steps[State]:
        for term in range(state.chosen + 1):
            cells = state.slots[term]
            for place, name in enumerate(PLACES):
                yield f"the tide of {TERMS[term]} lands in {name}", put(state, term, place, ENTRY)
            by_mirrors = self.switch == "mirrors_prove" and state.is_moved
            if cells[0] == ENTRY or (by_mirrors and cells.count(ENTRY) > 1):
                yield (
                    f"the tide of {TERMS[term]} is SHOWN",
                    state._replace(shown=state.shown | {term}),
                )
        yield "the standby's seal lands at home", put(state, 0, 0, SEAL)
        has_moved = state.is_moved and self.switch != "old_votes_go_on"
        if state.slots[0][0] == SEAL and not state.are_votes_closed and not has_moved:
            yield "the standby's term is chosen", state._replace(chosen=1)
        if state.stage == RUNNING:
            yield "the manifest is published", state._replace(published=state.chosen)

    def operator(self, state: State) -> Steps[State]:
        if state.stage == RUNNING:
            yield "the manifest is frozen", state._replace(stage=FROZEN)
            moved = state._replace(stage=ENDING, is_moved=True, last=state.chosen)
            yield "the move is chosen", moved
        elif state.stage == FROZEN:
            last = state.published if self.switch == "published_terms" else state.chosen
            are_closed = self.switch != "votes_stay_open"
            ending = state._replace(stage=ENDING, last=last, are_votes_closed=are_closed)
            yield "the votes are closed", ending
        else:
            yield from self.end_last_term(state)

    def end_last_term(self, state: State) -> Steps[State]:
        cells = state.slots[state.last]
        by_mirrors = self.switch == "mirrors_seal" and state.is_moved
        for place, name in enumerate(PLACES if by_mirrors else PLACES[:1]):
            yield f"the last seal lands in {name}", put(state, state.last, place, SEAL)
        if cells[0] == ENTRY:
            yield "the last tide is kept", state._replace(kept=frozenset({state.last}))
        is_unsealed = self.switch == "no_seal" and not state.is_moved and cells[0] == FREE
        if cells[0] == SEAL or is_unsealed or (by_mirrors and cells.count(SEAL) > 1):
            yield "the last term ends without a tide", state._replace(kept=frozenset())

    def check(self) -> Outcome:
        return search(State(), self.steps, broken)


def put(state: State, term: int, place: int, cell: str) -> State:
    """Create-if-absent."""
    cells = replaced(state.slots[term], place, state.slots[term][place] or cell)
    return state._replace(slots=replaced(state.slots, term, cells))


def broken(state: State) -> str | None:
    is_lost = state.kept is not None and not state.shown <= state.kept
    return "a tide that was shown is left behind" if is_lost else None


if __name__ == "__main__":
    sys.exit(report(SWITCHES, lambda switch: Model(switch).check()))
