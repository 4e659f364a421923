"""Trucks report their stops late and out of order, and each row ends with the newest report.

Run `tidemark dev`, and then this. Three other replicas' URLs may be given as arguments.
"""

import asyncio
import random
import sys
from contextlib import AsyncExitStack

from tidemark import AsyncClient, RowId

DEV_REPLICAS = ["http://127.0.0.1:7400", "http://127.0.0.1:7401", "http://127.0.0.1:7402"]
TRUCKS = [RowId("trucks", f"T{number}") for number in range(30)]
STOPS = ["London", "Dover", "Calais", "Lille", "Brussels"]


async def report(db: AsyncClient, truck: RowId, number: int) -> None:
    """Each truck numbers its own reports. Nothing is read first, and nothing is tried again."""
    await asyncio.sleep(random.random())
    await db.write([truck.set("stop", STOPS[number], rank=number)])


async def main(urls: list[str]) -> None:
    async with AsyncExitStack() as stack:
        regions = [await stack.enter_async_context(AsyncClient(url)) for url in urls]
        reports = [
            report(random.choice(regions).session(), truck, number)
            for truck in TRUCKS
            for number in range(len(STOPS))
        ]
        await asyncio.gather(*reports)
        print(f"all      sent {len(reports)} reports of {len(TRUCKS)} trucks in a random order")

        desk = regions[0]
        rows = (await desk.read(TRUCKS, pull="strong")).value
        arrived = [row for row in rows if row and row.registers["stop"] == STOPS[-1]]
        print(f"us-east  sees {len(arrived)} trucks at their last stop")
        await desk.write([truck.delete() for truck in TRUCKS])


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1:] or DEV_REPLICAS))
