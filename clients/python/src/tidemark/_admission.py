"""Admission control: limits the calls that an `AsyncClient` has in flight. Further calls wait.

Each call in flight needs a connection. Without a limit, a paused replica makes the client open
thousands. That takes so much CPU that calls to healthy replicas time out too, and open more.

A call chooses its replica only once it is admitted, so waiting calls avoid a failed replica.

The queue is LIFO: newest first. Serving the oldest first would make every call wait for as long
as there is a backlog. Calls that wait cost the garbage collector more than their own work does, so
the backlog would then never shrink.
"""

import asyncio
from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple, Self, TypeAlias


class Lane(IntEnum):
    """Calls that share a limit. With several, quick calls do not wait for slow ones."""

    READS = 0
    SLOW = 1
    """Writes, strong reads, digests, and watches until they have begun."""
    RESENDS = 2
    """Writes whose first attempt has failed. They may wait seconds for a lost replica."""


# A write in Sydney takes a third of a second, and a warm read a millisecond.
MAX_CALLS = {Lane.READS: 256, Lane.SLOW: 1024, Lane.RESENDS: 1024}


@dataclass
class LaneState:
    """One lane's free permits, and the calls that wait for one, oldest first."""

    free: int
    waiting: dict["Permit", asyncio.Future[None]] = field(default_factory=dict)


Lanes: TypeAlias = dict[Lane, LaneState]


def make_lanes() -> Lanes:
    return {lane: LaneState(limit) for lane, limit in MAX_CALLS.items()}


class Admission(NamedTuple):
    """A call's request for a permit in a lane, for which it waits up to `timeout` seconds."""

    lane: Lane
    timeout: float


class Permit:
    """The permit that one call holds, if any."""

    def __init__(self, lanes: Lanes) -> None:
        self._lanes = lanes
        self._held: LaneState | None = None

    async def move(self, admission: Admission) -> None:
        """Releases the permit, and waits for the new one. Holds none if the time runs out."""
        self._release()
        lane = self._lanes[admission.lane]
        if lane.free:
            lane.free -= 1
            self._held = lane
            return
        loop = asyncio.get_running_loop()
        waiter = lane.waiting[self] = loop.create_future()
        timer = loop.call_later(admission.timeout, _wake, waiter)
        try:
            await waiter
        finally:
            timer.cancel()
            lane.waiting.pop(self, None)

    def _release(self) -> None:
        lane, self._held = self._held, None
        if lane is None:
            return
        if lane.waiting:
            # If that call has been cancelled meanwhile, it passes the permit on when it ends.
            successor, waiter = lane.waiting.popitem()
            successor._held = lane
            _wake(waiter)
        else:
            lane.free += 1

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._release()


def _wake(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)
