"""Every timing of one decision that waits for the last place (Q2c to Q2e).

The other two places have answered at tick 0. The last may be asked only later, needs one or two
requests for its answer, and each request may wait for a connection, and is then answered, fails or
hangs. The decision must not leave out a place that answers each request in time and fails at most
once. It must leave out one that does not answer, and must not wait again for an outage that other
requests have met.
"""

from typing import NamedTuple

from .faults import Faults
from .search import Outcome, Steps, search

DOWN_AFTER = 5  # ticks
LATEST_ASKING = 2
LONGEST_QUEUE = 2


class Wait(NamedTuple):
    now: int = 0
    sent: int | None = None  # when the request in flight was sent
    began: int = 0  # when its operation did
    queued: int = 0  # for how long the request has waited for its connection
    answered: int = 0  # how many of that operation's requests have been answered
    first_failure: int | None = None
    failures: int = 0
    outcome: str = ""


def check(switch: str, faults: Faults) -> Outcome:
    """The place is `slow`, or `dead`, or has been `long-dead` for other requests too."""
    is_slow = faults.kind == "slow"

    def is_overdue(wait: Wait) -> bool:
        since = {"whole_operation": wait.began, "from_the_first_request": 0}.get(
            switch, wait.sent or 0
        )
        since -= wait.queued if switch == "connection_wait_counts" else 0
        is_known = faults.kind == "long-dead" and switch != "counted_for_each_decision"
        return is_known or (wait.sent is not None and wait.now - since >= DOWN_AFTER)

    def steps(wait: Wait) -> Steps[Wait]:
        if wait.outcome or wait.now > 6 * DOWN_AFTER:
            return
        if is_overdue(wait):
            yield "it is left out", wait._replace(outcome="down")
        elif wait.sent is None:
            yield "it is asked", wait._replace(sent=wait.now, began=wait.now, answered=0)
            if wait.now < LATEST_ASKING:
                yield "tick", wait._replace(now=wait.now + 1)
        else:
            if not is_slow or wait.now + 1 - wait.sent < DOWN_AFTER:
                yield "tick", wait._replace(now=wait.now + 1)
            if is_slow and wait.sent == wait.now and wait.queued < LONGEST_QUEUE:
                later = wait._replace(now=wait.now + 1, sent=wait.now + 1, queued=wait.queued + 1)
                yield "it waits for a connection", later
            if is_slow:
                yield "it answers", wait._replace(outcome="heard")
            if is_slow and not wait.answered:
                yield "it answers 412", wait._replace(sent=wait.now, queued=0, answered=1)
            if not is_slow or not wait.failures:
                first = wait.now if wait.first_failure is None else wait.first_failure
                has_lasted = wait.now - first >= DOWN_AFTER and switch != "retried_for_ever"
                outcome = "down" if has_lasted or switch == "one_failure" else ""
                yield "it fails", Wait(wait.now + 1, None, 0, 0, 0, first, 1, outcome)

    def broken(wait: Wait) -> str | None:
        if is_slow:
            return "a slow place is left out" if wait.outcome == "down" else None
        limit = 0 if faults.kind == "long-dead" else LATEST_ASKING + 3 * DOWN_AFTER + 1
        return "a dead place is waited for too long" if wait.now > limit else None

    return search(Wait(), steps, broken)
