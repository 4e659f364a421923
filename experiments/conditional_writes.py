"""Times conditional writes on real processes, with the store's standard latency.

    PYTHONPATH=testing/python:clients/python/src python3 experiments/conditional_writes.py CASE

Each call is one HTTP request with the default timeout, and is never sent again. The results are in
journal/conditional-writes.md.
"""

import asyncio
import random
import sys
import tempfile
import time
from collections import Counter
from contextlib import AsyncExitStack
from functools import partial
from itertools import chain
from pathlib import Path

from cluster import REGIONS, Cluster

from tidemark import AsyncClient, Condition, Op, RowId, TidemarkError

Outcome = tuple[str, float]


async def timed(db: AsyncClient, condition: Condition, op: Op) -> Outcome:
    began = time.monotonic()
    try:
        await db.session().write([op], only_if=[condition])
    except TidemarkError as error:
        return error.code, time.monotonic() - began
    return "saved", time.monotonic() - began


def report(name: str, outcomes: list[Outcome]) -> None:
    times = sorted(round(1000 * seconds) for _, seconds in outcomes)
    p50, p99 = (times[int(share * len(times))] for share in (0.5, 0.99))
    codes = dict(Counter(code for code, _ in outcomes))
    print(f"{name:8} p50 {p50}, p99 {p99}, max {times[-1]} ms; {codes}", flush=True)


async def offer(db: AsyncClient, rows: list[RowId], per_second: float) -> list[Outcome]:
    """Changes each of `rows` in turn, at random times."""
    calls = []
    for row in rows:
        await asyncio.sleep(random.expovariate(per_second))
        calls.append(asyncio.create_task(timed(db, row.at_least("n", 0), row.incr("n"))))
    return await asyncio.gather(*calls)


async def uncontested(clients: list[AsyncClient]) -> None:
    async def region(name: str, db: AsyncClient) -> None:
        rows = [RowId("loads", f"{name}-{number}") for number in range(1000)]
        await db.write(row.incr("n") for row in rows)
        await db.read(rows, pull="strong")
        report(name, await offer(db, rows, 20))

    await asyncio.gather(*map(region, REGIONS, clients))


async def seldom(clients: list[AsyncClient]) -> None:
    """One call every 5 s from each region, in a fleet that is otherwise idle."""

    async def region(name: str, db: AsyncClient) -> None:
        report(name, await offer(db, [RowId("loads", f"{name}-{n}") for n in range(30)], 0.2))

    await asyncio.gather(*map(region, REGIONS, clients))


async def hot_rows(clients: list[AsyncClient], rows: int, calls: int) -> None:
    """Each row gets one change a second in all."""

    async def region(name: str, db: AsyncClient) -> None:
        offers = [offer(db, [RowId("loads", f"L{row}")] * calls, 1 / 3) for row in range(rows)]
        report(name, list(chain.from_iterable(await asyncio.gather(*offers))))

    await asyncio.gather(*map(region, REGIONS, clients))


async def race(clients: list[AsyncClient]) -> None:
    for number in range(10):
        row = RowId("loads", f"L{number}")
        await clients[0].write([row.set("status", "open")])
        await asyncio.sleep(3)
        claims = [timed(db, row.is_unset("driver"), row.set("driver", id(db))) for db in clients]
        report(row.key, await asyncio.gather(*claims))


CASES = {
    "uncontested": (uncontested, 3),
    "seldom": (seldom, 3),
    "one-row": (partial(hot_rows, rows=1, calls=200), 3),
    "many-rows": (partial(hot_rows, rows=30, calls=40), 3),
    "race": (race, 300),
}


async def main(case: str, folder: Path) -> None:
    (run, replicas), cluster = CASES[case], Cluster(folder)
    async with AsyncExitStack() as stack:
        stack.callback(cluster.stop)
        urls = cluster.start(replicas, "--threads=1", "--memory=64MiB", "--hold=hot")
        await run([await stack.enter_async_context(AsyncClient(url, retry_for=0)) for url in urls])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(main(sys.argv[1], Path(folder)))
