"""A watch's place in its stream of server-sent events, kept from one connection to the next.

An event may wait in the socket while the session's calls see newer versions. Its row is then read
again, so that the session never goes backward.
"""

import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from . import _calls
from ._calls import Call
from ._errors import ReadFailed
from ._fleet import Fleet, Plan
from ._http import Origin, Response, Stream
from ._model import Change, Event, Reset, RowId
from ._session import Session, check_token, is_covered

# Keeps a replica that accepts a watch and drops it at once from being asked in a tight loop.
MIN_RECONNECT_INTERVAL = 0.25
MAX_ROWS_IN_READ = 1000

DECODERS: dict[bytes, Callable[[bytes], Event]] = {
    b"change": _calls.change,
    b"too_large": _calls.too_large,
}
KEY_DECODERS: dict[bytes, Callable[[bytes], Event]] = {b"change": _calls.key_change}


@dataclass(slots=True)
class Message:
    """A message of the stream that has arrived whole, and that the caller has not had yet."""

    event: Event | None
    bookmark: str | None
    was_read_again: bool = False


def _token_of(bookmark: str | None) -> str:
    """A bookmark ends with a token for all that the stream has shown."""
    return (bookmark or "").partition(".")[2]


class WatchCursor:
    """Turns bytes into events, knows where to resume, and moves its client's session."""

    must_restart = False
    """Whether the stream is of no more use, so that `connect` must be called."""

    def __init__(
        self,
        fleet: Fleet,
        session: Session,
        table: str,
        prefix: str,
        bookmark: str | None,
        rows: bool = True,
        shard: tuple[int, int] | None = None,
    ) -> None:
        if bookmark is not None:
            check_token("bookmark", bookmark)
        self._fleet = fleet
        self.bookmark = bookmark
        self.session = session
        self._table = table
        self._prefix = prefix
        self._rows = rows
        self._shard = None if shard is None else (shard[0], shard[1])
        self._start_by = time.monotonic() + fleet.retry_for
        self._origin: Origin | None = None
        self._connected_at = 0.0
        # The session's token that the stream's replica has caught up with.
        self._sent: str | None = None
        self._partial_line = bytearray()
        self._fields: dict[bytes, bytes] = {}
        self._messages: deque[Message] = deque()
        self._events_since_read = 0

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
        call = self._call()
        self._partial_line, self._fields, self._messages = bytearray(), {}, deque()
        sent = self.session.token
        response = yield from self._fleet.plan(call, self.session, first)
        self._sent = sent
        self._origin, self._connected_at = response.request.origin, time.monotonic()
        # No event tells of what lies before the bookmark, so the session's reads must have it. This
        # waits until a replica has accepted the bookmark, since a bad one would fail every call.
        self._advance_session(Message(None, self.bookmark))
        assert response.stream is not None
        return response.stream

    def _call(self) -> Call[Response]:
        return _calls.watch(self._table, self._prefix, self.bookmark, self._rows, self._shard)

    def feed(self, chunk: bytes) -> None:
        """Takes more of the stream."""
        # As bytes, since Python's idea of a line also ends at characters that JSON may hold.
        *line_ends, rest = chunk.split(b"\n")
        for end in line_ends:
            self._take_line(bytes(self._partial_line + end).removesuffix(b"\r"))
            self._partial_line.clear()
        self._partial_line += rest

    def has_started(self) -> bool:
        """Whether there is a bookmark. A stream's first message has one, and no event."""
        while self._messages and self.bookmark is None:
            self._take_message()
        return self.bookmark is not None

    def next_event(self, token_at_call: str | None) -> Event | None:
        """The next event, if it is ready. The bookmark moves only as far as that.

        A row that was read again need only cover the session's token as it was when the caller
        began to wait. Otherwise the calls of other threads could hold it up for ever.
        """
        while self._messages:
            first = self._messages[0]
            if self._outdated(first, token_at_call if first.was_read_again else self.session.token):
                break
            if event := self._take_message():
                self._events_since_read += 1
                return event
        return None

    def must_read_again(self) -> bool:
        """Whether `next_event` gave nothing for want of `read_again`, and not of more bytes."""
        return bool(self._messages)

    def read_again(self) -> Plan[None]:
        """Brings the next changes up to the session's version."""
        # The caller's next call may outdate them again, so read few more than it used last time.
        limit = min(2 * self._events_since_read + 1, MAX_ROWS_IN_READ)
        outdated: list[tuple[Message, RowId]] = []
        for message in self._messages:
            if change := self._outdated(message, self.session.token):
                outdated.append((message, RowId(change.table, change.key)))
            if len(outdated) == limit:
                break
        # The answer replaces the events, so it must not be older than any of them.
        for message, _ in outdated:
            self._advance_session(message)
        while outdated:
            call = _calls.read([row for _, row in outdated], "none")
            try:
                answer = yield from self._fleet.plan(call, self.session)
            except ReadFailed as error:
                if error.code != "too_large":
                    raise
                if len(outdated) == 1:
                    # The row has grown since this event, so another event follows.
                    outdated[0][0].event = None
                del outdated[len(outdated) // 2 :]
                continue
            for (message, name), row in zip(outdated, answer.value, strict=True):
                message.event = Change(name.table, name.key, row, answer.version)
                message.was_read_again = True
            break
        self._events_since_read = 0

    @staticmethod
    def _outdated(message: Message, token: str | None) -> Change | None:
        """The message's event, if that shows a row at a version which lacks some of `token`."""
        event = message.event
        return event if isinstance(event, Change) and not is_covered(token, event.version) else None

    def _take_message(self) -> Event | None:
        message = self._messages[0]
        self._advance_session(message)
        # No call follows, since a signal's handler may raise at any call, and would drop the event.
        if message.bookmark is not None:
            self.bookmark = message.bookmark
        del self._messages[0]
        return message.event

    def _advance_session(self, message: Message) -> None:
        # A resumed stream first repeats its bookmark's token. Any other is from its replica, and
        # covers both that token and the one that the request had.
        token, previous = _token_of(message.bookmark), _token_of(self.bookmark)
        if token:
            covered = ".".join(filter(None, (self._sent, previous)))
            self.session.advance(None if token == previous else covered, token)

    def _take_line(self, line: bytes) -> None:
        if line:
            name, _, value = line.partition(b":")
            self._fields[name] = value.removeprefix(b" ")
        else:
            self._end_message()

    def _end_message(self) -> None:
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
        self._messages.append(Message(event, fields[b"id"].decode() if b"id" in fields else None))
