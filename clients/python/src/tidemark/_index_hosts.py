"""Which replica last answered for each secondary index, so that a query need not search. No I/O."""

import time

# After this many seconds a query searches again, since a nearer replica may have got the index.
SEARCH_INTERVAL = 60.0


class IndexHosts:
    """Shared by the sessions of one client. A race between threads can only cost a search."""

    def __init__(self) -> None:
        self._found: dict[str, tuple[int, float]] = {}

    def get(self, index: str) -> int | None:
        """The replica to ask first, unless a search is due."""
        replica, found_at = self._found.get(index, (None, 0.0))
        return replica if time.monotonic() < found_at + SEARCH_INTERVAL else None

    def note(self, index: str, replica: int) -> None:
        """Notes that `replica` has answered."""
        if self.get(index) != replica:
            self._found[index] = replica, time.monotonic()
