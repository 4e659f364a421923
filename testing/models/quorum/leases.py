"""Every schedule of one slot in places that may be emptied, with checks and timers (Q30, Q32, Q33).

An *observer* (a log's owner, a gatherer or a tide reader) counts the entry. A sealer or a drain
decides that the log ends before it. Both must never succeed. A check is sent, served and answered
in three steps, and time may pass between any two steps.

No rule orders a step in one place against a step in another. So the search visits every state of
one place, and then tries every combination of the places' outcomes. The entry and the seal may land
at any time, again, or never. That covers late, lost and repeated PUTs, pauses and rival sealers.

The faults are one word for each place that has one:

emptied   It loses its mark, and then any keys. A rollback that the counters show is the same.
loses     It loses one object.
later     It loses any keys in any order, once the sealer has decided.
many      It loses any objects, and keeps its mark.
rollback  It also gets an old mark, and nothing shows that.
"""

from enum import Enum, auto
from functools import cache
from itertools import combinations, product
from typing import NamedTuple

from .faults import Faults
from .search import Outcome, Steps, Trace, reachable

# In ticks of the observer's timer. The sealer's counts two in each.
LEASE = 2
# Sets of a place's objects are bit masks.
OBJECTS = {"slot": 0b01, "twin": 0b10}
BOTH = 0b11


class Mark(Enum):
    OPEN = auto()
    FENCED = auto()
    GONE = auto()


class Check(NamedTuple):
    """A read of the mark that has yet to be answered."""

    age: int
    # The objects whose answers came before it was sent, and within a lease after that.
    earlier: int
    beside: int = 0
    found: Mark | None = None


class Place(NamedTuple):
    entries: int = 0
    seals: int = 0
    mark: Mark = Mark.OPEN
    has_lost: bool = False
    # The observer
    seen: int = 0
    counted: int = 0
    check: Check | None = None
    lease_age: int = LEASE
    # The sealer or the drain. An object is *denied* if it was found sealed, or absent in a drain.
    has_begun: bool = False
    waited: int = 0
    denied: int = 0
    confirmed: int = 0


class Knowledge(NamedTuple):
    """What both sides have learned from one place."""

    counted: int
    denied: int
    confirmed: int


class Rules(NamedTuple):
    is_drain: bool
    switches: frozenset[str]

    def has(self, switch: str) -> bool:
        return switch in self.switches


def store_steps(place: Place, rules: Rules) -> Steps[Place]:
    for name, bit in OBJECTS.items():
        if not (place.entries | place.seals) & bit:
            yield f"entry lands in {name}", place._replace(entries=place.entries | bit)
            if not rules.is_drain:
                yield f"seal lands in {name}", place._replace(seals=place.seals | bit)
    if rules.has("refill") and place.mark is Mark.GONE:
        yield "mark is stored again", place._replace(mark=Mark.OPEN)


def fault_steps(place: Place, fault: str) -> Steps[Place]:
    is_decided = place.confirmed == BOTH
    may_lose_objects = {
        "": False,
        "emptied": place.mark is Mark.GONE,
        "loses": not place.has_lost,
        "later": is_decided,
        "many": True,
        "rollback": True,
    }[fault]
    for name, bit in OBJECTS.items():
        if may_lose_objects and (place.entries | place.seals) & bit:
            lost = place._replace(entries=place.entries & ~bit, seals=place.seals & ~bit)
            yield f"{name} is LOST", lost._replace(has_lost=fault == "loses")
    if fault == "emptied" or (fault == "later" and is_decided):
        yield "mark is LOST", place._replace(mark=Mark.GONE)
    if fault == "rollback":
        yield "mark GOES BACK", place._replace(mark=Mark.OPEN)


def check_steps(place: Place, rules: Rules) -> Steps[Place]:
    """Q30a. A check that finds no open mark is as good as lost."""
    check = place.check
    if rules.is_drain and place.has_begun:
        return
    if check is None:
        yield "check is sent", place._replace(check=Check(0, place.seen))
        return
    done = place._replace(check=None)
    yield "check is lost", done
    if check.found is None:
        yield (
            f"check finds {place.mark.name}",
            place._replace(check=check._replace(found=place.mark)),
        )
    elif check.found is Mark.OPEN:
        age = 0 if rules.has("timed_from_answer") else min(place.lease_age, check.age)
        counted = place.counted | check.earlier | check.beside
        yield "check is answered", done._replace(counted=counted, lease_age=age)
    elif check.found is Mark.FENCED and rules.has("fence_only_ends_leases"):
        yield "check is answered", done._replace(counted=place.counted | check.earlier)


def drain_steps(place: Place, rules: Rules) -> Steps[Place]:
    """Q32."""
    has_lease = rules.has("lease_confirms") and place.lease_age < LEASE
    if not place.has_begun:
        yield "drain begins", place._replace(has_begun=True, check=None)
    elif place.mark is not Mark.GONE or has_lease or rules.has("unconfirmed"):
        yield "drain confirms", place._replace(confirmed=place.denied)


def wait_of(rules: Rules) -> int:
    return LEASE if rules.has("wait_one_lease") else 2 * LEASE


def sealer_steps(place: Place, rules: Rules) -> Steps[Place]:
    """Q33, and then Q32."""
    is_sound = place.mark is not Mark.GONE
    if not place.has_begun:
        if is_sound:
            mark = place.mark if rules.has("no_fence") else Mark.FENCED
            yield "sealer fences", place._replace(has_begun=True, mark=mark)
    elif place.waited >= wait_of(rules) and (is_sound or rules.has("unconfirmed")):
        yield "sealer confirms", place._replace(confirmed=place.denied)


def time_steps(place: Place, rules: Rules) -> Steps[Place]:
    """Q30b."""
    if place.has_begun and not rules.is_drain:
        place = place._replace(waited=min(place.waited + 2, wait_of(rules)))

    def older(by: int) -> Place:
        check = place.check and place.check._replace(age=min(place.check.age + by, LEASE))
        return place._replace(check=check, lease_age=min(place.lease_age + by, LEASE))

    yield "tick", older(1)
    yield "tick with a stopped timer", older(0 if rules.has("timer_only") else 1)
    # The next answer's date shows this, unless it lasts under two seconds.
    is_unnoticed = rules.has("no_dates") or rules.has("short_freeze")
    yield "tick with both clocks stopped", older(0 if is_unnoticed else LEASE)


def learn(place: Place, rules: Rules) -> Place:
    """Both sides see each object at once. A later answer, or none, would allow them less."""
    if rules.is_drain and place.has_begun:
        # A drain must find only what counted before it began.
        return place._replace(denied=place.denied | (BOTH & ~place.entries))
    has_lease = place.lease_age < LEASE or rules.has("no_check")
    counted = place.counted | place.entries if has_lease else place.counted
    if check := place.check:
        beside = check.beside | place.entries if check.age < LEASE else check.beside
        check = check._replace(earlier=check.earlier & ~counted, beside=beside & ~counted)
    seen = (place.seen | place.entries) & ~counted
    return place._replace(
        seen=seen, counted=counted, check=check, denied=place.denied | place.seals
    )


@cache
def explore(rules: Rules, fault: str) -> tuple[dict[Knowledge, Trace], int]:
    """All that one place can show, with a shortest way to each, and the number of its states."""

    def steps(place: Place) -> Steps[Place]:
        ending = drain_steps if rules.is_drain else sealer_steps
        by_rules = (it(place, rules) for it in (store_steps, check_steps, ending, time_steps))
        for some in (*by_rules, fault_steps(place, fault)):
            yield from ((label, learn(after, rules)) for label, after in some)

    states = list(reachable(Place(), steps))
    ways = {Knowledge(it.counted, it.denied, it.confirmed): way for it, way in reversed(states)}
    return ways, len(states)


def counts(places: tuple[Knowledge, ...]) -> bool:
    """Q6a: any two places have two of the objects."""
    return all(sum(it.counted.bit_count() for it in two) >= 2 for two in combinations(places, 2))


def ends(places: tuple[Knowledge, ...], rules: Rules) -> bool:
    """All places deny both objects, or two do and have confirmed that. See Q2c for `all_heard`."""
    are_two_enough = sum(it.confirmed == BOTH for it in places) >= 2 and not rules.has("all_heard")
    return are_two_enough or all(it.denied == BOTH for it in places)


def check(rules: Rules, faults: Faults) -> Outcome:
    explored = [explore(rules, fault) for fault in [*faults.name.split(), "", ""][:3]]
    can_count = can_end = False
    for places in product(*(ways for ways, _ in explored)):
        is_counted, has_ended = counts(places), ends(places, rules)
        if is_counted and has_ended:
            ways = (ways[it]() for (ways, _), it in zip(explored, places, strict=True))
            return Outcome(True, "an entry that counts is cut off", "\n    ".join(ways))
        can_count, can_end = can_count or is_counted, can_end or has_ended
    assert can_count, "it is safe only because nothing counts"
    assert can_end, "it is safe only because no log ends"
    return Outcome(False, f"{sum(count for _, count in explored)} states")


def check_seal(switch: str, faults: Faults) -> Outcome:
    return check(Rules(False, frozenset(switch.split(","))), faults)


def check_drain(switch: str, faults: Faults) -> Outcome:
    return check(Rules(True, frozenset(switch.split(","))), faults)
