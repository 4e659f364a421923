"""A test that takes `connect` runs with every client, and `connect_python` with Python's two."""

import asyncio
import inspect
from collections.abc import AsyncIterator, Iterator
from contextlib import AbstractAsyncContextManager, ExitStack, closing, contextmanager
from pathlib import Path
from typing import Any, cast

import pytest
from cluster import Cluster
from remote import CLIENTS, Driver

from tidemark import AsyncClient, AsyncWatch, Client, RowId


class Blocking:
    """Makes an asynchronous object look like a blocking one, by running each step to its end."""

    def __init__(self, inner: Any, runner: asyncio.Runner) -> None:
        self._inner = inner
        self._runner = runner

    def __getattr__(self, name: str) -> Any:
        member = getattr(self._inner, name)
        if not callable(member):
            return member
        return lambda *args, **kwargs: self._resolve(member(*args, **kwargs))

    def write_at_once(self, writes: list[dict[str, Any]]) -> list[Any]:
        return self._gather([self._inner.session().write(**write) for write in writes])

    def get_at_once(self, sessions: list["Blocking"], rows: list[RowId]) -> list[Any]:
        return self._gather([db._inner.get(row) for db, row in zip(sessions, rows, strict=True)])

    def _gather(self, calls: list[Any]) -> list[Any]:
        async def gather() -> list[Any]:
            return await asyncio.gather(*calls, return_exceptions=True)

        return self._runner.get_loop().run_until_complete(gather())

    def __enter__(self) -> Any:
        return self._resolve(self._inner.__aenter__())

    def __exit__(self, *exception: object) -> Any:
        return self._resolve(self._inner.__aexit__(*exception))

    def __iter__(self) -> "Blocking":
        return self

    def __next__(self) -> Any:
        try:
            return self._resolve(anext(self._inner))
        except StopAsyncIteration:
            raise StopIteration from None

    def _resolve(self, value: Any) -> Any:
        if inspect.isawaitable(value):
            value = self._runner.get_loop().run_until_complete(value)
        if isinstance(value, AbstractAsyncContextManager | AsyncIterator | AsyncWatch):
            return Blocking(value, self._runner)
        return value


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path)
    yield cluster
    cluster.stop()


@contextmanager
def python_clients(name: str) -> Iterator[type[Client]]:
    with asyncio.Runner() as runner, ExitStack() as clients:

        def connect(*args: Any, **kwargs: Any) -> Any:
            if name == "python":
                return clients.enter_context(Client(*args, **kwargs))
            return clients.enter_context(Blocking(AsyncClient(*args, **kwargs), runner))

        yield cast(type[Client], connect)


@pytest.fixture(params=["python", "python-async"])
def connect_python(request: pytest.FixtureRequest) -> Iterator[type[Client]]:
    with python_clients(request.param) as connect:
        yield connect


@pytest.fixture(params=CLIENTS)
def connect(request: pytest.FixtureRequest, cluster: Cluster) -> Iterator[type[Client]]:
    if request.param.startswith("python"):
        with python_clients(request.param) as connect:
            yield connect
    else:
        with closing(Driver(request.param, cluster)) as driver:
            yield cast(type[Client], driver.connect)
