"""Drivers in three regions race for the same loads, and each load gets exactly one.

Run `tidemark dev`, and then this. Three other replicas' URLs may be given as arguments.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import product

from tidemark import Client, ConditionFailed, RowId

DEV_REPLICAS = ["http://127.0.0.1:7400", "http://127.0.0.1:7401", "http://127.0.0.1:7402"]
DRIVERS = ["us-east", "london", "sydney"]
LOADS = [RowId("loads", f"LD-{number:02}") for number in range(1, 21)]


def claim(db: Client, driver: str, load: RowId) -> bool:
    """Says whether `driver` has got the load."""
    try:
        db.write(
            [load.set("status", "claimed"), load.set("driver", driver)],
            only_if=[load.equals("status", "open")],
        )
    except ConditionFailed:
        return False
    return True


def main(urls: list[str]) -> None:
    with ExitStack() as stack:
        # Each region lists its own replica first, and fails over to the others.
        regions = [stack.enter_context(Client(urls[at:] + urls[:at])) for at in range(len(urls))]
        desk = regions[0]
        desk.write(load.set("status", "open") for load in LOADS)
        print(f"us-east  offered {len(LOADS)} loads")

        races = list(product(zip(regions, DRIVERS, strict=True), LOADS))
        with ThreadPoolExecutor(len(races)) as pool:
            claims = [
                pool.submit(claim, region.session(desk.session_token), driver, load)
                for (region, driver), load in races
            ]
        won = sum(answer.result() for answer in claims)
        print(f"all      made {len(claims)} claims at once, of which {won} won")

        driven = [row for row in desk.read(LOADS, pull="strong").value if row]
        print(f"us-east  sees a driver on {sum('driver' in row.registers for row in driven)} loads")
        desk.write(load.delete() for load in LOADS)


if __name__ == "__main__":
    main(sys.argv[1:] or DEV_REPLICAS)
