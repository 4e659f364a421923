"""Iterators that an exception has interrupted, and event loops that were left open."""

import asyncio
import gc
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import Cluster

from tidemark import AsyncClient, Change, Client, ReadFailed, RowId
from tidemark._watch import WatchCursor

KEYS = ["a", "b", "c"]
WRITE = [RowId("t", key).incr("n") for key in KEYS]


class Alarm(Exception):
    """What a signal's handler raises."""


def ring(*_: object) -> None:
    raise Alarm


def test_a_scan_goes_on_after_a_failure(cluster: Cluster, connect_python: type[Client]) -> None:
    db = connect_python(cluster.start(1, latency="none"), retry_for=0, timeout=3)
    db.write(WRITE)
    rows = db.scan("t", page_size=1)
    assert next(rows).key == "a"
    cluster.pause(0)
    for _ in range(2):
        with pytest.raises(ReadFailed):
            next(rows)
    cluster.resume(0)
    assert [row.key for row in rows] == ["b", "c"]


def test_an_exception_while_a_watch_takes_bytes_loses_no_event(
    cluster: Cluster, connect_python: type[Client], monkeypatch: pytest.MonkeyPatch
) -> None:
    urls = cluster.start(1, latency="none")
    db = connect_python(urls)
    feed = WatchCursor.feed

    def interrupted(cursor: WatchCursor, chunk: bytes) -> None:
        if b"change" in chunk:
            monkeypatch.undo()
            ring()
        feed(cursor, chunk)

    with db.watch("t") as watch:
        monkeypatch.setattr(WatchCursor, "feed", interrupted)
        db.write(WRITE)
        with pytest.raises(Alarm):
            next(watch)
        db.write([RowId("t", "last").incr("n")])
        seen: set[str] = set()
        # Rows come in any order. If one is lost, a later write ends the wait for it.
        late = threading.Timer(30, lambda: Client(urls).write([RowId("t", "late").incr("n")]))
        late.start()
        while "late" not in seen and seen != {*KEYS, "last"}:
            event = next(watch)
            assert isinstance(event, Change)
            seen.add(event.key)
        late.cancel()
    assert seen == {*KEYS, "last"}


def test_a_signal_to_an_idle_watch_keeps_its_connection(cluster: Cluster) -> None:
    with Client(cluster.start(1, latency="none")) as db, db.watch("t") as watch:
        stream, before = watch._stream, signal.signal(signal.SIGUSR1, ring)
        threading.Timer(0.3, signal.pthread_kill, [threading.get_ident(), signal.SIGUSR1]).start()
        with pytest.raises(Alarm):
            next(watch)
        signal.signal(signal.SIGUSR1, before)
        db.write(WRITE)
        assert isinstance(next(watch), Change)
        assert watch._stream is stream


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("in_new_threads", [False, True])
def test_event_loops_that_are_never_closed_leak_no_descriptors(
    cluster: Cluster, in_new_threads: bool
) -> None:
    db = AsyncClient(cluster.start(1, latency="none"))

    def call() -> None:
        asyncio.new_event_loop().run_until_complete(db.tables())

    before = len(os.listdir("/dev/fd"))
    for _ in range(50):
        with ThreadPoolExecutor() as pool:
            pool.submit(call).result() if in_new_threads else call()
    gc.collect()
    assert len(os.listdir("/dev/fd")) <= before + 8
