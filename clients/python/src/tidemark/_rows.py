"""The rows of a scan or a query, which say how current they are."""

from collections import deque
from collections.abc import Awaitable, Callable
from typing import Self, TypeAlias

from ._calls import Call, Pages
from ._errors import RowTooLarge
from ._model import Answer, Page, Row, RowId, Version

OnTooLarge: TypeAlias = Callable[[RowId], object] | None


class _Position:
    """How far an iteration has got. It is no generator, since an exception would end one.

    The attributes concern the pages that have been fetched. So once the iteration has ended they
    cover every row, and also the rows that are missing.
    """

    version: Version | None = None
    """The version of the latest page, which has the latest row."""
    stale: bool = False
    """Whether any page was stale."""
    age_ms: int = 0
    """The greatest age of any page."""

    def __init__(self, pages: Pages, on_too_large: OnTooLarge) -> None:
        self._pages = pages
        self._on_too_large = on_too_large
        self._rows = deque[Row | RowId]()

    def _add(self, call: Call[Answer[Page]], answer: Answer[Page]) -> None:
        pages, page = self._pages, answer.value
        if pages.call is not call:
            # Another task has fetched this page meanwhile, or has ended the iteration.
            return
        self.version = answer.version
        self.stale |= answer.stale
        self.age_ms = max(self.age_ms, answer.age_ms)
        rows = deque(pages.arrange([*page.rows, *page.too_large]))
        self._rows, pages.call = rows, None if page.next is None else pages.next_page(page.next)

    def _take(self) -> Row | None:
        """The next of the rows that have been fetched."""
        while self._rows:
            if isinstance(row := self._rows.popleft(), Row):
                return row
            if self._on_too_large is None:
                raise RowTooLarge(row)
            self._on_too_large(row)
        return None

    def _end(self) -> None:
        self._rows, self._pages.call = deque(), None


class Rows(_Position):
    """An iterator that fetches rows a page at a time, and has `version`, `stale` and `age_ms`.

    After an error, iterating again goes on from the same place.
    """

    def __init__(
        self,
        send: Callable[[Call[Answer[Page]]], Answer[Page]],
        pages: Pages,
        on_too_large: OnTooLarge,
    ) -> None:
        super().__init__(pages, on_too_large)
        self._send = send

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Row:
        while (row := self._take()) is None:
            if (call := self._pages.call) is None:
                raise StopIteration
            self._add(call, self._send(call))
        return row

    def close(self) -> None:
        """Ends the iteration."""
        self._end()


class AsyncRows(_Position):
    """As `Rows`, for `async for`. A wait may be cancelled, and no row is lost."""

    def __init__(
        self,
        send: Callable[[Call[Answer[Page]]], Awaitable[Answer[Page]]],
        pages: Pages,
        on_too_large: OnTooLarge,
    ) -> None:
        super().__init__(pages, on_too_large)
        self._send = send

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Row:
        while (row := self._take()) is None:
            if (call := self._pages.call) is None:
                raise StopAsyncIteration
            self._add(call, await self._send(call))
        return row

    async def aclose(self) -> None:
        """Ends the iteration."""
        self._end()
