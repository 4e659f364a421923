"""Idle connections. Taking or returning one costs the same however many there are."""

import time
from collections import deque
from contextlib import suppress
from typing import Generic, Protocol, TypeVar

from ._http import IDLE_TIMEOUT, Origin, Response, TransportError


class Connection(Protocol):
    def is_usable(self) -> bool: ...

    def close(self) -> None: ...


C = TypeVar("C", bound=Connection)


class Pool(Generic[C]):
    """The idle connections to each replica. Threads need no lock, since a `deque` is atomic.

    The newest is used first, so that those left over from a burst grow old and are closed.
    """

    def __init__(self, origins: list[Origin]) -> None:
        self._idle = {origin: deque[tuple[float, C]]() for origin in origins}
        self._is_closed = False

    def take(self, origin: Origin) -> C | None:
        if self._is_closed:
            raise RuntimeError("the client is closed")
        while True:
            try:
                expires_at, connection = self._idle[origin].pop()
            except IndexError:
                return None
            if time.monotonic() < expires_at and connection.is_usable():
                return connection
            connection.close()

    def release(self, connection: C, response: Response) -> None:
        """Takes back a connection that has given `response`, unless that still needs it."""
        if response.is_open_stream:
            response.stream = connection
        elif self._is_closed or not response.keep_alive:
            connection.close()
        else:
            idle, now = self._idle[response.request.origin], time.monotonic()
            idle.append((now + IDLE_TIMEOUT, connection))
            with suppress(IndexError):
                if idle[0][0] < now:
                    idle.popleft()[1].close()

    def discard(self, connection: C, origin: Origin, error: BaseException) -> None:
        """Closes a connection whose request has failed or was cancelled."""
        connection.close()
        if isinstance(error, TransportError):
            # The other connections may have been lost without notice too, as in a firewall.
            self._close_idle(origin)

    def close(self) -> None:
        self._is_closed = True
        for origin in self._idle:
            self._close_idle(origin)

    def _close_idle(self, origin: Origin) -> None:
        with suppress(IndexError):
            while True:
                self._idle[origin].pop()[1].close()
