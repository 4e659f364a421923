#!/usr/bin/env python3
"""The CPU time of ranks, `reverse`, sums, groups and live queries, through three interfaces.

    TIDEMARK_BINARY=target/release/tidemark experiments/interfaces_cpu.py [--rows 1000000]

Run it in a Python that has the client installed. It checks every answer, and prints a table with
the median milliseconds of the caller and of the replica. Those mean something on a busy machine.
"""

import argparse
import itertools
import json
import resource
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import quote

from queries_speed import FLAGS, INDEX, PROGRAM, TABLE, Cluster, Rows, cpu_seconds, fill, send

from tidemark import Client, RowId

VALUES = itertools.count(1)


class Http:
    """Plain requests, each on a new connection."""

    def __init__(self, url: str) -> None:
        self.url = url

    def post(self, path: str, **body: object) -> Any:
        answer = send("POST", self.url + path, json.dumps(body).encode())
        return json.loads(answer, parse_float=Decimal)

    def query(self, equals: list[str], **more: object) -> Any:
        return self.post("/v1/query", table=TABLE, index=INDEX, equals=equals, **more)

    def pages(self, depot: str, reverse: bool) -> Iterator[Any]:
        page: Any = {"next": None}
        while True:
            page = self.query([depot], reverse=reverse, limit=1000, after=page["next"])
            yield page
            if page["next"] is None:
                return

    def set(self, keys: list[str], value: int, rank: int | None) -> None:
        op = {"op": "set", "table": "trucks", "field": "at", "value": value}
        ranked = {} if rank is None else {"rank": rank}
        self.post("/v1/write", ops=[op | ranked | {"key": key} for key in keys])

    def keys(self, depot: str, reverse: bool) -> list[str]:
        return [row["key"] for page in self.pages(depot, reverse) for row in page["rows"]]

    def sum(self, equals: list[str]) -> Decimal:
        return Decimal(self.query(equals, sum=["kg"])["sums"]["kg"])

    def groups(self, equals: list[str]) -> dict[Any, Decimal]:
        page = self.query(equals, sum=["kg"], group=True, limit=1000)
        return {it["value"]: Decimal(it["sums"]["kg"]) for it in page["groups"]}

    def start_live(self, depot: str, expected: int) -> int:
        pages = list(self.pages(depot, reverse=False))
        target = f"index={INDEX}&equals={quote(json.dumps([depot]))}"
        request = urllib.request.Request(
            f"{self.url}/v1/tables/{TABLE}/watch?{target}&since={pages[0]['version']['tide']}",
            headers={"Tidemark-Session": pages[-1]["session"]},
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as stream:
            next(line for line in stream if line.startswith(b"id:"))
        return sum(len(page["rows"]) for page in pages)


class Python:
    def __init__(self, url: str) -> None:
        self.db = Client(url, retry_for=120)

    def set(self, keys: list[str], value: int, rank: int | None) -> None:
        self.db.write(RowId("trucks", key).set("at", value, rank=rank) for key in keys)

    def keys(self, depot: str, reverse: bool) -> list[str]:
        return [row.key for row in self.db.query(TABLE, INDEX, [depot], reverse=reverse)]

    def sum(self, equals: list[str]) -> Decimal:
        return Decimal(str(self.db.sum(TABLE, INDEX, equals, fields=["kg"]).value.sums["kg"]))

    def groups(self, equals: list[str]) -> dict[Any, Decimal]:
        page = self.db.groups(TABLE, INDEX, equals, sum=["kg"], limit=1000).value
        return {it.value: Decimal(str(it.sums["kg"])) for it in page.groups}

    def start_live(self, depot: str, expected: int) -> int:
        with self.db.live_query(TABLE, INDEX, [depot]) as live:
            return len(live.rows)


class Shell:
    """One process for each call. Many rows are written by `load`."""

    def __init__(self, url: str) -> None:
        self.flag = f"--url={url}"

    def run(self, *words: str) -> list[Any]:
        printed = subprocess.check_output([PROGRAM, *words, self.flag], text=True)
        return [json.loads(line, parse_float=Decimal) for line in printed.splitlines()]

    def set(self, keys: list[str], value: int, rank: int | None) -> None:
        if len(keys) == 1:
            flags = [] if rank is None else [f"--rank={rank}"]
            self.run("set", "trucks", keys[0], "at", str(value), *flags)
            return
        row = {"table": "trucks", "registers": {"at": value}}
        ranks = {} if rank is None else {"ranks": {"at": rank}}
        lines = "\n".join(json.dumps(row | ranks | {"key": key}) for key in keys)
        command = [PROGRAM, "load", "-", self.flag]
        subprocess.run(command, input=lines, text=True, capture_output=True, check=True)

    def keys(self, depot: str, reverse: bool) -> list[str]:
        rows = self.run("query", TABLE, INDEX, depot, "--all", *["--reverse"] * reverse)
        return [row["key"] for row in rows]

    def sum(self, equals: list[str]) -> Decimal:
        return Decimal(self.run("query", TABLE, INDEX, *equals, "--sum=kg")[0]["sums"]["kg"])

    def groups(self, equals: list[str]) -> dict[Any, Decimal]:
        groups = self.run("query", TABLE, INDEX, *equals, "--sum=kg", "--group", "--all")
        return {it["value"]: Decimal(it["sums"]["kg"]) for it in groups}

    def start_live(self, depot: str, expected: int) -> int:
        command = [PROGRAM, "query", TABLE, INDEX, depot, "--live", self.flag]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as live:
            assert live.stdout is not None
            keys = {json.loads(line)["key"] for line in itertools.islice(live.stdout, expected)}
            live.terminate()
        return len(keys)


Interface = Http | Python | Shell


def callers_seconds(interface: Interface) -> float:
    who = resource.RUSAGE_CHILDREN if isinstance(interface, Shell) else resource.RUSAGE_SELF
    usage = resource.getrusage(who)
    return usage.ru_utime + usage.ru_stime


def measure(
    cluster: Cluster, name: str, call: Callable[[Interface], object], expected: object
) -> None:
    """Prints one line of the table. The first call warms the caches, and does not count."""
    cells = []
    for interface in (kind(cluster.urls[0]) for kind in (Http, Python, Shell)):
        callers, replicas = [], []
        for _ in range(8):
            caller, replica = callers_seconds(interface), cpu_seconds(cluster)
            found = call(interface)
            callers.append(callers_seconds(interface) - caller)
            replicas.append(cpu_seconds(cluster) - replica)
            assert found == expected, (name, interface)
        medians = (1000 * statistics.median(times[1:]) for times in (callers, replicas))
        cells.append(" + ".join(f"{it:.1f}" for it in medians))
    print("|", " | ".join([name, *cells]), "|", flush=True)


def time_sets(cluster: Cluster) -> None:
    def write(interface: Interface, keys: list[str], is_ranked: bool) -> None:
        value = next(VALUES)
        written.append(value)
        interface.set(keys, value, value if is_ranked else None)

    for count, is_ranked in itertools.product((1, 1000), (False, True)):
        keys = [f"{count}-{is_ranked}-{number}" for number in range(count)]
        written: list[int] = []
        name = f"`set` of {count}" + ", ranked" * is_ranked
        measure(cluster, name, partial(write, keys=keys, is_ranked=is_ranked), None)
        with Client(cluster.urls[0]) as db:
            rows = db.read([RowId("trucks", key) for key in keys], pull="strong").value
        state = {"at": written[-1]}, {"at": written[-1]} if is_ranked else {}
        assert all(row and (row.registers, row.ranks) == state for row in rows)


def time_queries(cluster: Cluster, rows: Rows) -> None:
    by_depot: dict[str, list[str]] = {}
    for key in sorted(rows, key=lambda key: (rows[key], key)):
        by_depot.setdefault(rows[key][0], []).append(key)

    def case(name: str, method: str, expected: object, *arguments: object) -> None:
        measure(cluster, name, lambda it: getattr(it, method)(*arguments), expected)

    def sums(keys: list[str], field: int) -> dict[object, Decimal]:
        totals: dict[object, Decimal] = {}
        for row in (rows[key] for key in keys):
            totals[row[field]] = totals.get(row[field], Decimal()) + row[2]
        return totals

    for size in 50, 20_000:
        depot, keys = min(by_depot.items(), key=lambda it: abs(len(it[1]) - size))
        case(f"{len(keys)} rows", "keys", keys, depot, False)
        case("The same in reverse", "keys", keys[::-1], depot, True)
        case("A live query of them starts", "start_live", len(keys), depot, len(keys))
        case("Their sum", "sum", sums(keys, 0)[depot], [depot])
        case("Their sums by status", "groups", sums(keys, 1), [depot])
    totals = sums(list(rows), 0)
    case(f"The sum of {len(rows)} rows", "sum", sum(totals.values()), [])
    case(f"Their sums in {len(totals)} groups", "groups", totals, [])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder))
        try:
            [url] = cluster.start(1, *FLAGS, latency="none")
            print("| Caller + replica, ms | HTTP | Python | The shell |\n|---|--:|--:|--:|")
            time_sets(cluster)
            rows = fill(Client(url, retry_for=120), options.rows)
            time.sleep(15)
            time_queries(cluster, rows)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
