#!/usr/bin/env python3
"""Times sums, groups and live queries through each interface, and measures what watches cost.

    TIDEMARK_BINARY=target/release/tidemark experiments/queries_speed.py totals [--rows 1000000]
    TIDEMARK_BINARY=target/release/tidemark experiments/queries_speed.py idle [--watches 5000]

Run it in a Python that has the client installed. `totals` needs `scripts/build-typescript`, and the
example `driver` in the same profile. It checks every answer. Both print the replica's CPU time.
"""

import argparse
import json
import os
import random
import resource
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import quote

sys.path.insert(0, str(Path(__file__).parents[1] / "testing/python"))
sys.path.insert(0, str(Path(__file__).parents[1] / "clients/tests"))
from cluster import PROGRAM, Cluster, send
from remote import Driver

from tidemark import Client, RowId, parse_json

TABLE, INDEX = "loads", "by_depot"
FLAGS = "--hold=all", f"--index={TABLE}.{INDEX}=depot,status,kg"
STATUSES = "booked", "held", "loaded", "done"
Rows = dict[str, tuple[str, str, Decimal]]


def cpu_seconds(cluster: Cluster) -> float:
    threads = Path(f"/proc/{cluster.members['replica-0'].process.pid}/task").iterdir()
    return sum(int((it / "schedstat").read_text().split()[0]) for it in threads) / 1e9


def fill(db: Client, count: int) -> Rows:
    """Writes rows of which a few depots have most, and then changes a tenth of them."""
    rows: Rows = {}

    def write(numbers: range) -> None:
        ops = []
        for key in (f"L{number * 7919 % count:08}" for number in numbers):
            depot = f"D{min(int(random.paretovariate(0.7)), 999):03}"
            rows[key] = depot, random.choice(STATUSES), Decimal(random.randrange(10**7)) / 1000
            fields = zip(("depot", "status", "kg"), rows[key], strict=True)
            ops += [RowId(TABLE, key).set(*field) for field in fields]
        db.write(ops)

    for end in count, count // 10:
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(write, (range(at, min(at + 333, end)) for at in range(0, end, 333))))
    return rows


def report(name: str, cluster: Cluster, call: Callable[[], object], expected: object) -> None:
    times, cpu = [], cpu_seconds(cluster)
    for _ in range(9):
        began = time.perf_counter()
        found = call()
        times.append(1000 * (time.perf_counter() - began))
        assert found == expected, (name, found, expected)
    used = 1000 * (cpu_seconds(cluster) - cpu) / len(times)
    print(f"{name:<48} {min(times):7.1f} {statistics.median(times):7.1f} {used:7.1f}", flush=True)


def time_client(name: str, db: Any, cluster: Cluster, rows: Rows) -> None:
    by_depot: dict[str, Rows] = defaultdict(dict)
    for key, row in rows.items():
        by_depot[row[0]][key] = row
    counts = {depot: len(its) for depot, its in by_depot.items()}
    sums = {depot: sum(kg for *_, kg in its.values()) for depot, its in by_depot.items()}
    small, large = (min(counts, key=lambda it: abs(counts[it] - size)) for size in (50, 20_000))
    case = partial(report, cluster=cluster)

    def total(*equals: str, **options: str) -> Decimal:
        return Decimal(str(db.sum(TABLE, INDEX, equals, fields=["kg"], **options).value.sums["kg"]))

    def groups(*fields: str) -> dict[str, object]:
        page = db.groups(TABLE, INDEX, sum=fields, limit=1000).value.groups
        return {it.value: Decimal(str(it.sums["kg"])) if fields else it.count for it in page}

    def last_page() -> list[str]:
        return [it.key for it in db.query_page(TABLE, INDEX, [large], reverse=True).value.rows]

    def start_live(depot: str) -> int:
        with db.live_query(TABLE, INDEX, [depot]) as live:
            return len(live.rows)

    case(f"{name}: sum of {counts[small]}", call=partial(total, small), expected=sums[small])
    case(f"{name}: sum of {len(rows)}", call=total, expected=sum(sums.values()))
    own = sum(kg for key, (*_, kg) in rows.items() if key.startswith("L0001"))
    case(f"{name}: the same, one prefix", call=partial(total, prefix="L0001"), expected=own)
    case(f"{name}: {len(counts)} groups, counted", call=groups, expected=counts)
    case(f"{name}: the same, summed", call=partial(groups, "kg"), expected=sums)
    last = sorted(by_depot[large], key=lambda key: (rows[key], key), reverse=True)[:100]
    case(f"{name}: 100 rows in reverse", call=last_page, expected=last)
    for depot in small, large:
        start = partial(start_live, depot)
        case(f"{name}: a live query of {counts[depot]} starts", call=start, expected=counts[depot])


def totals(cluster: Cluster, options: argparse.Namespace) -> None:
    [url] = cluster.start(1, *FLAGS, latency="none")
    db = Client(url, retry_for=120)
    rows = fill(db, options.rows)
    time.sleep(15)
    print(db.status()["indexes"], f"\n{'ms':<48}    best  median     CPU")
    expected = sum(kg for *_, kg in rows.values())
    body = json.dumps({"table": TABLE, "index": INDEX, "sum": ["kg"]}).encode()
    shell = [PROGRAM, "query", TABLE, INDEX, "--sum=kg", f"--url={url}"]

    def total(ask: Callable[[], bytes]) -> Decimal:
        return Decimal(str(parse_json(ask())["sums"]["kg"]))

    over_http = partial(total, partial(send, "POST", f"{url}/v1/query", body))
    report(f"HTTP: sum of {len(rows)}", cluster, over_http, expected)
    in_shell = partial(total, partial(subprocess.check_output, shell))
    report(f"shell: sum of {len(rows)}", cluster, in_shell, expected)
    time_client("python", db, cluster, rows)
    for name in "typescript", "rust":
        with closing(Driver(name, cluster)) as driver:
            time_client(name, driver.connect(url), cluster, rows)


def idle(cluster: Cluster, options: argparse.Namespace) -> None:
    """Watches a replica, while another writes rows that no watch asks for."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster.flags["replica-0"] = [*FLAGS, "--max-connections=20000"]
    urls = cluster.start(2, latency="none")
    writer, watched = Client(urls[1]), Client(urls[0])
    watched.count(TABLE, INDEX)

    def write() -> None:
        rows = [RowId(TABLE, f"W{random.randrange(5000)}-busy") for _ in range(10)]
        writer.write(row.set(field, "busy") for row in rows for field in ("depot", "status", "kg"))

    def measure(name: str) -> None:
        cpu, tide, began = cpu_seconds(cluster), watched.status()["tide"], time.monotonic()
        while (took := time.monotonic() - began) < 15:
            write()
        tides = (watched.status()["tide"] - tide) / took
        print(f"{name:<24} {(cpu_seconds(cluster) - cpu) / took:.3f} cores, {tides:.0f} tides/s")

    def connect(target: str) -> socket.socket:
        host, port = urls[0].removeprefix("http://").split(":")
        stream = socket.create_connection((host, int(port)))
        stream.sendall(f"GET /v1/tables/{TABLE}/watch?{target} HTTP/1.1\r\n".encode())
        stream.sendall(f"Host: {host}\r\n\r\n".encode())
        assert (head := stream.recv(4096)).startswith(b"HTTP/1.1 200"), head
        return stream

    measure("no watch")
    targets = {
        "watches": "prefix=W{}-idle",
        "live queries": f"index={INDEX}&equals={quote('[')}{{}}]",
    }
    for name, target in list(targets.items())[: 1 if options.no_live else 2]:
        streams = [connect(target.format(number)) for number in range(options.watches)]
        measure(f"{options.watches} {name}")
        for stream in streams:
            assert not stream.recv(1 << 16).endswith(b"0\r\n\r\n"), "a watch has ended"
            stream.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["totals", "idle"])
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--watches", type=int, default=5000)
    parser.add_argument("--no-live", action="store_true", help="for a build without live queries")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder))
        try:
            {"totals": totals, "idle": idle}[options.what](cluster, options)
        finally:
            cluster.stop()
    print("load", os.getloadavg()[0])


if __name__ == "__main__":
    main()
