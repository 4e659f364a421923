"""A client that was used before a fork, as in a server that loads its application first."""

import asyncio
import inspect
import multiprocessing
import threading
import time
from collections.abc import Callable
from typing import Any

import pytest
from cluster import Cluster

from tidemark import AsyncClient, Change, Client, NoSuchRow, RowId, _http, parse_json

REAL, MISSING = RowId("shipments", "real"), RowId("shipments", "missing")

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")


def run_in_children(*tasks: Callable[[], None]) -> None:
    children = [multiprocessing.get_context("fork").Process(target=task) for task in tasks]
    for child in children:
        child.start()
    for child in children:
        child.join(60)
        child.kill()
    assert [child.exitcode for child in children] == [0] * len(tasks)


@pytest.mark.parametrize("kind", [Client, AsyncClient])
def test_each_child_gets_its_own_answers(cluster: Cluster, kind: type[Any]) -> None:
    db = kind(cluster.start(1))

    def finish(runner: asyncio.Runner, result: Any) -> Any:
        return runner.run(result) if inspect.iscoroutine(result) else result

    def scan(row: RowId) -> None:
        with asyncio.Runner() as runner:
            try:
                finish(runner, db.write([row.incr("scans")], if_exists=True))
                assert row == REAL
            except NoSuchRow:
                assert row == MISSING
            finish(runner, db.close() if kind is Client else db.aclose())

    with asyncio.Runner() as runner:
        for _ in range(5):
            finish(runner, db.write([REAL.incr("scans")]))
            run_in_children(*[lambda: scan(REAL), lambda: scan(MISSING)] * 2)
        real, missing = finish(runner, db.read([REAL, MISSING], pull="strong")).value
        finish(runner, db.close() if kind is Client else db.aclose())
    assert (real.counters, missing) == ({"scans": 15}, None)


def test_a_child_does_not_wait_for_a_call_of_its_parent(cluster: Cluster) -> None:
    with Client(cluster.start(1)) as db:
        cluster.cut(0)
        writing = threading.Thread(target=db.write, args=([REAL.incr("scans")],))
        writing.start()
        time.sleep(0.5)

        def read() -> None:
            db.get(REAL, pull="none")
            cluster.heal()

        run_in_children(read)
        writing.join()


def test_a_child_takes_no_event_from_a_watch_of_its_parent(cluster: Cluster) -> None:
    with Client(cluster.start(1)) as db, db.watch("shipments") as changes:

        def expect_change() -> None:
            event = next(changes)
            assert isinstance(event, Change)
            assert event.key == REAL.key

        db.write([REAL.incr("scans")])
        run_in_children(expect_change, expect_change)
        expect_change()


def test_a_child_does_not_wait_for_an_answer_that_its_parent_is_decoding(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    decode, is_decoding, has_forked = parse_json, threading.Event(), threading.Event()

    def decode_first_slowly(body: bytes) -> Any:
        if not is_decoding.is_set():
            is_decoding.set()
            has_forked.wait()
        return decode(body)

    with Client(cluster.start(1)) as db:
        monkeypatch.setattr(_http, "parse_json", decode_first_slowly)
        reading = threading.Thread(target=db.status)
        reading.start()
        is_decoding.wait()

        def read() -> None:
            assert db.get(REAL).value is None

        try:
            run_in_children(read)
        finally:
            has_forked.set()
            reading.join()


def test_a_child_continues_an_asynchronous_watch(cluster: Cluster) -> None:
    db = AsyncClient(cluster.start(1))

    async def take_event() -> None:
        assert isinstance(await anext(watch), Change)

    with asyncio.Runner() as runner:
        opening = db.watch("shipments")
        watch = runner.run(opening.__aenter__())
        runner.run(db.write([REAL.incr("scans")]))
        try:
            run_in_children(lambda: asyncio.run(take_event()))
        finally:
            runner.run(opening.__aexit__(None, None, None))
            runner.run(db.aclose())
