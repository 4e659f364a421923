"""A watch's place in its stream of server-sent events, kept from one connection to the next."""

import time
from collections import deque
from collections.abc import Callable

from . import _calls
from ._errors import ReadFailed
from ._fleet import Fleet, Plan
from ._http import Origin, Stream
from ._model import Event, Reset
from ._session import Session, check_token

# Keeps a replica that accepts a watch and drops it at once from being asked in a tight loop.
MIN_RECONNECT_INTERVAL = 0.25

DECODERS: dict[bytes, Callable[[bytes], Event]] = {
    b"change": _calls.change,
    b"too_large": _calls.too_large,
}
KEY_DECODERS: dict[bytes, Callable[[bytes], Event]] = {b"change": _calls.key_change}


class WatchCursor:
    """Turns bytes into events, knows where to resume, and moves its client's session."""

    def __init__(
        self,
        fleet: Fleet,
        session: Session,
        table: str,
        prefix: str,
        bookmark: str | None,
        rows: bool = True,
    ) -> None:
        if bookmark is not None:
            check_token("bookmark", bookmark)
        self._fleet = fleet
        self.bookmark = bookmark
        self._session = session
        self._table = table
        self._prefix = prefix
        self._rows = rows
        self._start_by = time.monotonic() + fleet.retry_for
        self._origin: Origin | None = None
        self._connected_at = 0.0
        self._partial_line = bytearray()
        self._lines: deque[bytes] = deque()
        self._fields: dict[bytes, bytes] = {}

    def connect(self) -> Plan[Stream]:
        """Finds a replica that takes the watch, from where it has got to."""
        first = None
        if self._origin is not None:
            if self.bookmark is None and time.monotonic() > self._start_by:
                detail = "the stream ended before it said where it began"
                raise ReadFailed("unanswered", detail, self._origin.url)
            # Only this watch moves. It may have ended because it was read too slowly.
            first = self._fleet.origins.index(self._origin) + 1
            yield max(0.0, self._connected_at + MIN_RECONNECT_INTERVAL - time.monotonic())
        call = _calls.watch(self._table, self._prefix, self.bookmark, self._rows)
        self._partial_line, self._lines, self._fields = bytearray(), deque(), {}
        response = yield from self._fleet.plan(call, self._session, first)
        self._origin, self._connected_at = response.request.origin, time.monotonic()
        assert response.stream is not None
        return response.stream

    def feed(self, chunk: bytes) -> None:
        """Takes more of the stream."""
        # As bytes, since Python's idea of a line also ends at characters that JSON may hold.
        *line_ends, rest = chunk.split(b"\n")
        for end in line_ends:
            self._lines.append(bytes(self._partial_line + end).removesuffix(b"\r"))
            self._partial_line.clear()
        self._partial_line += rest

    def has_started(self) -> bool:
        """Whether there is a bookmark. A stream's first message has one, and no event."""
        while self._lines and self.bookmark is None:
            self._take_line()
        return self.bookmark is not None

    def next_event(self) -> Event | None:
        """The next event that has arrived whole. The bookmark moves only as far as that."""
        while self._lines:
            if event := self._take_line():
                return event
        return None

    def _take_line(self) -> Event | None:
        if not (line := self._lines.popleft()):
            return self._end_message()
        name, _, value = line.partition(b":")
        self._fields[name] = value.removeprefix(b" ")
        return None

    def _end_message(self) -> Event | None:
        fields, self._fields = self._fields, {}
        event: Event | None = None
        decoders = DECODERS if self._rows else KEY_DECODERS
        if decode := decoders.get(fields.get(b"event", b"")):
            try:
                event = decode(fields[b"data"])
            except _calls.MALFORMED:
                # A change that cannot be read is a change missed.
                event = Reset()
        elif fields.get(b"event") == b"reset":
            event = Reset()
        if b"id" in fields:
            self.bookmark = fields[b"id"].decode()
            # It ends with a token for all that the watch has shown.
            if token := self.bookmark.partition(".")[2]:
                self._session.advance(None, token)
        return event
