"""Shipments are booked in US-East, scanned in London, and delivered and deleted in Sydney.

Run `tidemark dev`, and then this. Three other replicas' URLs may be given as arguments.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from tidemark import Change, Client, NoSuchRow, Row, RowId, Watch

DEV_REPLICAS = ["http://127.0.0.1:7400", "http://127.0.0.1:7401", "http://127.0.0.1:7402"]
TABLE, PREFIX = "shipments", "HF-"
CARGO = {"HF-1001": "cello", "HF-1002": "vaccines", "HF-1003": "turbine blade"}
SHIPMENTS = [RowId(TABLE, key) for key in CARGO]
SCANNERS = 4


def book(desk: Client) -> None:
    """One write for each shipment, so that nobody ever sees half a booking."""
    for shipment in SHIPMENTS:
        desk.write(
            [
                shipment.set("cargo", CARGO[shipment.key]),
                shipment.set("status", "booked"),
                shipment.add("holds", "customs"),
            ]
        )


def scan(hub: Client) -> None:
    """Several scanners count the same shipments at once. No increment is lost."""

    def scanner(session: Client) -> None:
        for shipment in SHIPMENTS:
            session.write([shipment.incr("scans")], if_exists=True)

    with ThreadPoolExecutor(SCANNERS) as pool:
        list(pool.map(scanner, [hub.session() for _ in range(SCANNERS)]))

    # A remove takes out only the adds that its session has seen, which here includes the booking's.
    for shipment in SHIPMENTS:
        cleared = [shipment.remove("holds", "customs"), shipment.set("status", "cleared")]
        hub.write(cleared, if_exists=True)


def wait_until_cleared(screen: Watch) -> list[Row]:
    """Follows the changes as a dispatcher's screen would, with no polling."""
    cleared: dict[str, Row] = {}
    while len(cleared) < len(SHIPMENTS):
        event = next(screen)
        if not isinstance(event, Change):
            raise RuntimeError("the screen fell too far behind, and would have to scan again")
        if event.row is not None and event.row.registers.get("status") == "cleared":
            cleared[event.key] = event.row
    return [cleared[key] for key in sorted(cleared)]


def main(urls: list[str]) -> None:
    # Each region prefers its own replica, and falls back on the others.
    with (
        Client(urls) as us_east,
        Client(urls[1:] + urls[:1]) as london,
        Client(urls[2:] + urls[:2]) as sydney,
        sydney.watch(TABLE, PREFIX) as screen,
    ):
        book(us_east)
        print(f"us-east  booked {len(SHIPMENTS)} shipments, each on hold for customs")

        # The token is passed on with the work, and makes London wait until it has the bookings.
        scan(london.session(us_east.session_token))
        print(f"london   {SCANNERS} scanners counted them at once, and customs cleared them")

        for row in wait_until_cleared(screen):
            scans, holds = row.counters["scans"], len(row.sets.get("holds", []))
            print(
                f"sydney   sees {row.key} ({row.registers['cargo']}): {scans} scans, {holds} holds"
            )
        sydney.write([shipment.delete() for shipment in SHIPMENTS])
        print("sydney   delivered and deleted them")

        try:
            late = london.session(sydney.session_token)
            late.write([SHIPMENTS[0].incr("scans")], if_exists=True)
        except NoSuchRow:
            print(f"london   a late scan of {SHIPMENTS[0].key} is refused, and does not revive it")

        left = list(us_east.scan(TABLE, PREFIX, pull="strong"))
        print(f"us-east  {len(left)} shipments are left")


if __name__ == "__main__":
    main(sys.argv[1:] or DEV_REPLICAS)
