"""What only the Python client has, or what only Python can set up. `clients/tests` has the rest."""

import asyncio
import copy
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import Cluster

from tidemark import AsyncClient, Change, Client, Row, RowId
from tidemark._health import Condition, Health

S1 = RowId("shipments", "S1")


def test_tasks_that_share_a_session_each_read_their_own_writes(cluster: Cluster) -> None:
    async def book(db: AsyncClient, key: str) -> None:
        row = RowId("shipments", key)
        saved = await db.write([row.incr("scans")])
        assert (await db.get(row, pull="none")).version.includes(saved)

    async def main(urls: list[str]) -> None:
        async with AsyncClient(urls) as db:
            shared = [book(db, f"shared-{index}") for index in range(5)]
            own = [book(db.session(), f"own-{index}") for index in range(50)]
            await asyncio.gather(*shared, *own)
            assert len([row async for row in db.scan("shipments")]) == 55

    asyncio.run(main(cluster.start(1)))


def test_a_wrong_clock_costs_no_write(
    cluster: Cluster, connect_python: type[Client], monkeypatch: pytest.MonkeyPatch
) -> None:
    urls, now = cluster.start(1), time.time()
    for skew in (-86_400, 86_400):
        monkeypatch.setattr(time, "time", lambda skew=skew: now + skew)
        connect_python(urls).write([S1.incr("scans")])
    assert connect_python(urls).get(S1, pull="strong").value == Row(
        S1.table, S1.key, {}, {"scans": 2}, {}
    )


def test_concurrent_stale_reads_all_ask_a_replica_that_was_stale_before() -> None:
    health = Health(2)
    health.set(1, Condition.DEGRADED)
    time.sleep(1.1)
    assert [health.take_alternative({0}) for _ in range(3)] == [1, 1, 1]


def test_a_cancelled_wait_loses_no_event(cluster: Cluster) -> None:
    async def main(urls: list[str]) -> None:
        async with AsyncClient(urls) as db, db.watch("shipments") as watch:
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(watch), 1)
            await db.write([RowId("shipments", "S1").incr("scans")])
            assert isinstance(await anext(watch), Change)

    asyncio.run(main(cluster.start(1)))


def test_an_async_event_that_waited_is_not_older_than_a_read(cluster: Cluster) -> None:
    async def main(urls: list[str]) -> None:
        row = RowId("shipments", "S1")
        async with (
            AsyncClient(urls) as db,
            AsyncClient(urls) as other,
            db.watch("shipments") as watch,
            other.watch("shipments") as witness,
        ):
            await other.write([row.set("status", "booked")])
            await anext(witness)
            await other.write([row.delete()])
            assert (await db.get(row, pull="strong")).value is None
            change = await anext(watch)
            assert isinstance(change, Change)
            assert change.row is None

    asyncio.run(main(cluster.start(1)))


def test_mistakes_that_would_go_unnoticed_are_type_errors() -> None:
    with Client() as db, pytest.raises(TypeError, match="list"):
        db.count("shipments", "heavy", "SY")
    with pytest.raises(TypeError, match="only_if"):
        bool(S1.exists())


def test_copies_of_a_client_make_different_keys(cluster: Cluster) -> None:
    with Client(cluster.start(1, latency="none")) as original:
        with copy.deepcopy(original) as one, copy.deepcopy(original) as other:
            for db in [one, other] * 20:
                db.write([S1.incr("scans")])
        row = original.get(S1, pull="strong").value
    assert row == Row(S1.table, S1.key, {}, {"scans": 40}, {})


@pytest.mark.filterwarnings("ignore::ResourceWarning")
def test_the_event_loops_of_threads_may_share_a_client(cluster: Cluster) -> None:
    db = AsyncClient(cluster.start(1, latency="none"), retry_for=60)
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda _: asyncio.run(db.write([S1.incr("scans")])), range(1000)))
    row = asyncio.run(db.get(S1, pull="strong")).value
    assert row == Row(S1.table, S1.key, {}, {"scans": 1000}, {})
