"""London and US-East change the same shipments at once, and Sydney finds them by depot and status.

Run `tidemark dev --index shipments.by_depot=depot,status,kg`, and then this. Three other replicas'
URLs may be given as arguments, of which one must have that index.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from tidemark import Client, RowId

DEV_REPLICAS = ["http://127.0.0.1:7400", "http://127.0.0.1:7401", "http://127.0.0.1:7402"]
TABLE, INDEX = "shipments", "by_depot"
WEIGHTS = {RowId(TABLE, f"PL-{number:03}"): 5 * number for number in range(1, 201)}


def route(planner: Client) -> None:
    planner.write(shipment.set("depot", "SYD") for shipment in WEIGHTS)


def weigh_and_hold(customs: Client) -> None:
    weighed = [shipment.set("kg", kg) for shipment, kg in WEIGHTS.items()]
    customs.write(weighed + [shipment.set("status", "held") for shipment in WEIGHTS])


def main(urls: list[str]) -> None:
    with Client(urls[0]) as us_east, Client(urls[1]) as london, Client(urls[::-1]) as sydney:
        # Neither write knows the other's values, so neither could have kept an index right.
        with ThreadPoolExecutor() as pool:
            for work in [pool.submit(route, us_east), pool.submit(weigh_and_hold, london)]:
                work.result()
        print(f"us-east  routed {len(WEIGHTS)} shipments to SYD, while london put them on hold")

        for it in sydney.groups(TABLE, INDEX, ["SYD"], sum=["kg"], pull="strong").value.groups:
            print(f"sydney   counts {it.count} {it.value} at SYD, with {it.sums['kg']} kg in all")
        for row in sydney.query(TABLE, INDEX, ["SYD", "held"], from_=990, reverse=True):
            print(f"sydney   needs the forklift for {row.key} ({row.registers['kg']} kg)")

        sydney.write([row.id.delete() for row in sydney.query(TABLE, INDEX, ["SYD"], prefix="PL-")])
        left = sydney.count(TABLE, INDEX, ["SYD"]).value
        print(f"sydney   delivered and deleted them, and {left} are left")


if __name__ == "__main__":
    main(sys.argv[1:] or DEV_REPLICAS)
