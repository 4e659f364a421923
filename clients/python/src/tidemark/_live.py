"""A query's result that is kept current: the query, and then a watch from its tide on."""

import time
from collections.abc import Mapping, Set

from . import _calls
from ._calls import Call, Query
from ._errors import ReadFailed
from ._fleet import Fleet, Plan
from ._http import Response, Stream
from ._model import Change, Event, Pull, Reset, Row, TooLarge
from ._session import Session
from ._watch import WatchCursor

PAGE_SIZE = 1000


class LiveCursor(WatchCursor):
    """Reads the rows before it connects, and again after a reset, and applies each event."""

    def __init__(self, fleet: Fleet, session: Session, query: Query, pull: Pull) -> None:
        super().__init__(fleet, session, query.table, query.prefix, None)
        self.rows: dict[str, Row] = {}
        self.too_large: set[str] = set()
        self.must_restart = True
        self._query = query.copy()
        self._pull = pull
        self._since = 0
        self._owes_reset = False

    def connect(self) -> Plan[Stream]:
        if self.must_restart:
            yield from self._load()
        try:
            return (yield from super().connect())
        except ReadFailed:
            if self.bookmark is None or self._origin is None:
                self.must_restart = self._owes_reset = True
            raise

    def next_event(self, token_at_call: str | None) -> Event | None:
        if self._owes_reset and not self.must_restart:
            self._owes_reset = False
            return Reset()
        while self._messages:
            # Applying an event twice does no harm, so an exception in between loses nothing.
            is_news = self._apply(self._messages[0].event)
            if self.must_restart:
                self._messages.clear()
            elif (event := self._take_message()) and is_news:
                return event
        return None

    def _call(self) -> Call[Response]:
        call = _calls.watch_query(self._query, self._since, self.bookmark)
        if self._origin is None:
            # Only the replica that gave the rows is known to have an index with the same fields.
            call.index = f"{self._query.table}.{self._query.index}"
        return call

    def _load(self) -> Plan[None]:
        rows: dict[str, Row] = {}
        too_large: set[str] = set()
        first = yield from self._fleet.plan(
            _calls.first_page(self._query, PAGE_SIZE, self._pull), self.session
        )
        page, bookmark = first.value
        next_page = _calls.query(self._query, None, PAGE_SIZE, self._pull).next_page
        while True:
            # A row that moves between two pages may be on both.
            rows |= {row.key: row for row in page.rows}
            too_large.difference_update(row.key for row in page.rows)
            for name in page.too_large:
                rows.pop(name.key, None)
                too_large.add(name.key)
            if page.next is None:
                break
            page = (yield from self._fleet.plan(next_page(page.next), self.session)).value
        self.rows, self.too_large = rows, too_large
        self._since, self._pull = first.version.tide, "recent"
        self.bookmark, self._origin = bookmark, None
        self._start_by = time.monotonic() + self._fleet.retry_for
        self.must_restart = False

    def _apply(self, event: Event | None) -> bool:
        """Whether the event is news. A row may be said not to match that never has."""
        if isinstance(event, Reset):
            self.must_restart = self._owes_reset = True
        if not isinstance(event, Change | TooLarge):
            return False
        was_there = event.key in self.rows or event.key in self.too_large
        if isinstance(event, Change) and event.row is not None:
            self.rows[event.key] = event.row
        else:
            self.rows.pop(event.key, None)
        if isinstance(event, TooLarge):
            self.too_large.add(event.key)
        else:
            self.too_large.discard(event.key)
        return was_there or isinstance(event, TooLarge) or event.row is not None


class LiveRows:
    """What a live query holds."""

    _live: LiveCursor

    @property
    def rows(self) -> Mapping[str, Row]:
        """The rows that match as of the last event, by their keys and in no order."""
        return self._live.rows

    @property
    def too_large(self) -> Set[str]:
        """The keys of the other rows that match, which are too large to be sent."""
        return self._live.too_large
