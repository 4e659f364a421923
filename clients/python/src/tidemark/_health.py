"""Which replicas seem to work, and so the order in which to try them. No I/O."""

import math
import time
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass
from enum import IntEnum

# The interval at which an avoided replica is asked whether it is ready doubles between these.
MIN_PROBE_INTERVAL = 1.0
MAX_PROBE_INTERVAL = 4.0
# A write from the far side of the world takes well under this.
MIN_SHORT_TIMEOUT = 1.25


class Condition(IntEnum):
    """Better ones sort first."""

    WORKING = 0
    DEGRADED = 1
    """The replica answers, but is stale or not ready."""
    UNRESPONSIVE = 2
    """The replica does not answer."""


ASK_AGAIN_AFTER = {
    Condition.WORKING: -math.inf,
    Condition.DEGRADED: MIN_PROBE_INTERVAL,
    Condition.UNRESPONSIVE: MAX_PROBE_INTERVAL,
}


@dataclass
class _Replica:
    condition: Condition = Condition.WORKING
    tried_at: float = 0.0
    """When a call last showed the condition, or set out to."""
    probed_at: float = 0.0
    probe_interval: float = MIN_PROBE_INTERVAL
    awaited_until: float = 0.0
    """Until when a task waits for the silent replica to be ready again."""
    latency: float = 0.0
    """About how long the replica's slower successful requests have taken lately."""


class Health:
    """Shared by the sessions of one client. A race between threads can only cost a request."""

    def __init__(self, replicas: int) -> None:
        self._replicas = [_Replica() for _ in range(replicas)]

    def order(self) -> list[int]:
        """Every replica: the better ones first, and among equals the nearer."""
        return self.better_first(range(len(self._replicas)))

    def better_first(self, order: Iterable[int]) -> list[int]:
        """The replicas of `order`, which still holds among equals."""
        return sorted(order, key=lambda at: self._replicas[at].condition)

    def order_without(self, resting: Collection[int]) -> list[int]:
        """As `order`, without those of `resting` that are unresponsive, unless none is left."""
        left_out = {at for at in resting if self._replicas[at].condition == Condition.UNRESPONSIVE}
        order = self.order()
        return [at for at in order if at not in left_out] or order

    def take_alternative(self, asked: Collection[int]) -> int | None:
        """The best replica, besides those `asked`, that may give a fresher answer than they did.

        One that failed a moment ago is left out, so that an outage does not multiply every read.
        """
        now = time.monotonic()
        for index in self.order():
            replica = self._replicas[index]
            if index not in asked and now >= replica.tried_at + ASK_AGAIN_AFTER[replica.condition]:
                # Only one call waits for a replica that probably does not answer.
                if replica.condition == Condition.UNRESPONSIVE:
                    replica.tried_at = now
                return index
        return None

    def take_silent(self) -> Iterator[tuple[int, float]]:
        """The silent replicas that nobody is waiting for, and until when the caller should."""
        now = time.monotonic()
        for index, replica in enumerate(self._replicas):
            if replica.condition == Condition.UNRESPONSIVE and replica.awaited_until < now:
                replica.awaited_until = now + MAX_PROBE_INTERVAL
                yield index, replica.awaited_until

    def set(self, index: int, condition: Condition) -> None:
        replica = self._replicas[index]
        replica.tried_at = time.monotonic()
        if replica.condition == Condition.WORKING:
            replica.probed_at, replica.probe_interval = time.monotonic(), MIN_PROBE_INTERVAL
        if condition == Condition.WORKING:
            replica.awaited_until = 0.0
        replica.condition = condition

    def take_probe(self) -> int | None:
        """A replica that is nearer than the first working one, and due to be probed."""
        for index, replica in enumerate(self._replicas):
            if replica.condition == Condition.WORKING:
                break
            if time.monotonic() >= replica.probed_at + replica.probe_interval:
                replica.probed_at = time.monotonic()
                replica.probe_interval = min(2 * replica.probe_interval, MAX_PROBE_INTERVAL)
                return index
        return None

    def note_latency(self, index: int, elapsed: float) -> None:
        """Notes a request that succeeded. The estimate rises quickly and falls slowly."""
        replica = self._replicas[index]
        replica.latency += (elapsed - replica.latency) / (4 if elapsed > replica.latency else 32)

    def short_timeout(self, index: int) -> float:
        """How long to give a replica before another is tried.

        It grows when the replica is slow, so that an overloaded fleet is not sent everything twice.
        """
        return max(MIN_SHORT_TIMEOUT, 3 * self._replicas[index].latency)
