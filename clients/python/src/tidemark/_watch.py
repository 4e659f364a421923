"""A watch's place in its stream of server-sent events, kept from one connection to the next."""

import time
from collections import deque

import httpx

from . import _calls
from ._fleet import Fleet, Plan, Session
from ._model import Event, Reset

# Keeps a replica that accepts a watch and drops it at once from being asked in a tight loop.
RECONNECT_GAP = 0.25


class Follower:
    """Turns bytes into events, and knows where to resume."""

    def __init__(
        self, fleet: Fleet, session: Session, table: str, prefix: str, bookmark: str | None
    ) -> None:
        self.fleet = fleet
        self.bookmark = bookmark
        self._session = Session(session.token)
        self._table = table
        self._prefix = prefix
        self._connected_at: float | None = None
        self._missed_changes = False
        self._partial_line = b""
        self._lines: deque[bytes] = deque()
        self._fields: dict[bytes, bytes] = {}

    def connect(self) -> Plan[httpx.Response]:
        """Finds a replica that takes the watch, from where it has got to."""
        if self._connected_at is not None:
            yield max(0.0, self._connected_at + RECONNECT_GAP - time.monotonic())
        call = _calls.watch(self._table, self._prefix, self.bookmark)
        self._partial_line, self._lines, self._fields = b"", deque(), {}
        stream = yield from self.fleet.plan(call, self._session)
        # The first replica may have failed before it said where the watch began.
        self._missed_changes = self._connected_at is not None and self.bookmark is None
        self._connected_at = time.monotonic()
        return stream

    def feed(self, chunk: bytes) -> None:
        """Takes more of the stream."""
        # As bytes, since Python's idea of a line also ends at characters that JSON may hold.
        *lines, self._partial_line = (self._partial_line + chunk).split(b"\n")
        self._lines.extend(line.removesuffix(b"\r") for line in lines)

    def next_event(self) -> Event | None:
        """The next event that has arrived whole. The bookmark moves only as far as that."""
        if self._missed_changes:
            self._missed_changes = False
            return Reset()
        while self._lines:
            if line := self._lines.popleft():
                name, _, value = line.partition(b":")
                self._fields[name] = value.removeprefix(b" ")
            elif event := self._end_message():
                return event
        return None

    def _end_message(self) -> Event | None:
        fields, self._fields = self._fields, {}
        event: Event | None = None
        if fields.get(b"event") == b"change":
            try:
                event = _calls.change(fields[b"data"])
            except (*_calls.MALFORMED, RecursionError):
                # A change that cannot be read is a change missed.
                event = Reset()
        elif fields.get(b"event") == b"reset":
            event = Reset()
        if b"id" in fields:
            self.bookmark = fields[b"id"].decode()
        return event
