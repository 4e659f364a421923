"""Every test that takes `connect` runs twice: with `Client`, and with `AsyncClient`."""

import asyncio
import inspect
from collections.abc import AsyncIterator, Iterator
from contextlib import AbstractAsyncContextManager, ExitStack
from pathlib import Path
from typing import Any, cast

import pytest
from cluster import Cluster

from tidemark import AsyncClient, AsyncWatch, Client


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


@pytest.fixture(params=["sync", "async"])
def connect(request: pytest.FixtureRequest) -> Iterator[type[Client]]:
    with asyncio.Runner() as runner, ExitStack() as clients:

        def connect(*args: Any, **kwargs: Any) -> Any:
            if request.param == "sync":
                return clients.enter_context(Client(*args, **kwargs))
            return clients.enter_context(Blocking(AsyncClient(*args, **kwargs), runner))

        yield cast(type[Client], connect)
