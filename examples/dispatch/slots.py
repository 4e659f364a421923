"""Callers in three regions book slots on one flight, which is never overbooked.

Run `tidemark dev`, and then this. Three other replicas' URLs may be given as arguments.
"""

import asyncio
import sys
from contextlib import AsyncExitStack

from tidemark import AsyncClient, ConditionFailed, RowId

DEV_REPLICAS = ["http://127.0.0.1:7400", "http://127.0.0.1:7401", "http://127.0.0.1:7402"]
FLIGHT = RowId("flights", "QF-7")
SLOTS, CALLERS = 100, 150


async def book(db: AsyncClient, parcel: str) -> bool:
    """Says whether `parcel` has got a slot. No booking has to wait for another."""
    try:
        await db.write(
            [FLIGHT.incr("free", -1), FLIGHT.add("parcels", parcel)],
            only_if=[FLIGHT.at_least("free", 1)],
        )
    except ConditionFailed:
        return False
    return True


async def report_positions(db: AsyncClient) -> None:
    """These writes change another field, so they hold up no booking."""
    for step in range(10):
        await db.write([FLIGHT.set("position", [40.6, -73.8 + step])])


async def main(urls: list[str]) -> None:
    async with AsyncExitStack() as stack:
        regions = [await stack.enter_async_context(AsyncClient(url)) for url in urls]
        desk = regions[0]
        await desk.write([FLIGHT.incr("free", SLOTS)], only_if=[FLIGHT.is_missing()])
        print(f"us-east  offered {SLOTS} slots on one flight")

        bookings = [
            book(regions[number % len(regions)].session(desk.session_token), f"PC-{number}")
            for number in range(CALLERS)
        ]
        _, booked = await asyncio.gather(report_positions(desk), asyncio.gather(*bookings))
        print(f"all      made {CALLERS} bookings at once, of which {sum(booked)} got a slot")

        row = (await desk.get(FLIGHT, pull="strong")).value
        assert row
        print(f"us-east  sees {len(row.sets['parcels'])} parcels, and {row.counters['free']} free")
        await desk.write([FLIGHT.delete()], only_if=[FLIGHT.exists()])


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1:] or DEV_REPLICAS))
