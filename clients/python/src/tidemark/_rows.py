"""The rows of a scan or a query, which say how current they are."""

from collections.abc import AsyncGenerator, Awaitable, Callable, Generator, Iterator
from typing import Self, TypeAlias

from ._calls import Call, Pages
from ._model import Answer, Page, Row, RowId, Version

OnTooLarge: TypeAlias = Callable[[RowId], object] | None


class _Freshness:
    """Concerns the pages that have been fetched.

    So once the iteration has ended it covers every row, and also the rows that are missing.
    """

    version: Version | None = None
    """The version of the latest page, which has the latest row."""
    stale: bool = False
    """Whether any page was stale."""
    age_ms: int = 0
    """The greatest age of any page."""

    def _take(self, answer: Answer[Page], pages: Pages, on_too_large: OnTooLarge) -> Iterator[Row]:
        self.version = answer.version
        self.stale |= answer.stale
        self.age_ms = max(self.age_ms, answer.age_ms)
        return pages.take(answer.value, on_too_large)


class Rows(_Freshness):
    """An iterator that fetches rows a page at a time, and has `version`, `stale` and `age_ms`."""

    def __init__(
        self,
        send: Callable[[Call[Answer[Page]]], Answer[Page]],
        pages: Pages,
        on_too_large: OnTooLarge,
    ) -> None:
        def rows() -> Generator[Row, None, None]:
            while pages.call is not None:
                yield from self._take(send(pages.call), pages, on_too_large)

        self._rows = rows()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Row:
        return next(self._rows)

    def close(self) -> None:
        """Ends the iteration."""
        self._rows.close()


class AsyncRows(_Freshness):
    """As `Rows`, for `async for`."""

    def __init__(
        self,
        send: Callable[[Call[Answer[Page]]], Awaitable[Answer[Page]]],
        pages: Pages,
        on_too_large: OnTooLarge,
    ) -> None:
        async def rows() -> AsyncGenerator[Row, None]:
            while pages.call is not None:
                for row in self._take(await send(pages.call), pages, on_too_large):
                    yield row

        self._rows = rows()

    def __aiter__(self) -> Self:
        return self

    def __anext__(self) -> Awaitable[Row]:
        return anext(self._rows)

    async def aclose(self) -> None:
        """Ends the iteration."""
        await self._rows.aclose()
