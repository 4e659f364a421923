"""Sells a stock from one row in three regions, on real processes at the standard latency.

    PYTHONPATH=testing/python:testing/known-bugs python3 experiments/busy_row.py [OPTIONS]

$TIDEMARK_BIN is the program. Callers come at random times, whatever becomes of the earlier ones.
One that gets no final answer sends its write to the next region, with the same key. It fails
unless exactly the stock is sold. The results are in journal/busy-rows.md.
"""

import argparse
import asyncio
import json
import random
import time
from collections import Counter
from typing import Any

from launcher import REGIONS
from rig import Node, Rig, op, until

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Server:
    """Posts writes to one replica. A client library would not leave enough of one core for this."""

    def __init__(self, port: int) -> None:
        self.port = port
        self.idle: list[Connection] = []

    async def write(self, key: str, body: dict[str, Any]) -> str:
        """The answer's code, or `saved`."""
        text = json.dumps(body)
        head = f"POST /v1/write HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: {key}\r\n"
        try:
            is_new = not self.idle
            reader, writer = (
                await asyncio.open_connection("127.0.0.1", self.port) if is_new else self.idle.pop()
            )
            writer.write(f"{head}Content-Length: {len(text)}\r\n\r\n{text}".encode())
            headers = (await reader.readuntil(b"\r\n\r\n")).lower()
            length = int(headers.split(b"content-length:")[1].split()[0])
            answer = json.loads(await reader.readexactly(length))
        except (OSError, asyncio.IncompleteReadError):
            return "no answer"
        self.idle.append((reader, writer))
        return str(answer.get("code", "saved"))


class Sale:
    def __init__(self, replicas: list[Node], options: argparse.Namespace) -> None:
        self.servers, self.options = [Server(node.port) for node in replicas], options
        self.times: list[list[float]] = [[] for _ in replicas]
        self.codes: list[Counter[str]] = [Counter() for _ in replicas]
        self.buyers: set[str] = set()

    async def buy(self, number: int, due: float) -> None:
        await asyncio.sleep(due - time.monotonic())
        key, region = f"tidemark:{int(time.time())}.{number}", number % len(self.servers)
        body = {
            "if": [{"table": "t", "key": "item", "counter": "n", "at_least": 1}],
            "ops": [
                op("incr", "item", "n", by=-1),
                op("add", "item", "buyers", member=str(number)),
            ],
        }
        turns = range(1 + (random.random() < self.options.twice))
        codes = await asyncio.gather(*(self.send(region, turn, key, body) for turn in turns))
        assert len(set(codes)) == 1, f"one key got {codes}"
        self.times[region].append(time.monotonic() - due)
        self.codes[region][codes[0]] += 1
        if codes[0] == "saved":
            self.buyers.add(str(number))

    async def send(self, region: int, turn: int, key: str, body: dict[str, Any]) -> str:
        while True:
            code = await self.servers[(region + turn) % len(self.servers)].write(key, body)
            if code in ("saved", "condition_failed"):
                return code
            self.codes[region][f"resent after {code}"] += 1
            turn += 1
            await asyncio.sleep(0.05)

    async def run(self, compactors: list[Node]) -> None:
        due, calls = time.monotonic() + 0.5, []
        for number in range(self.options.callers):
            due += random.expovariate(self.options.rate)
            calls.append(self.buy(number, due))
        if self.options.kill_after:
            gatherer = next(node for node in compactors if node.gathers())
            asyncio.get_running_loop().call_later(0.5 + self.options.kill_after, gatherer.kill)
        await asyncio.gather(*calls)


def main(options: argparse.Namespace) -> None:
    rig = Rig()
    rig.init_quorum() if options.quorum else rig.init()
    compactors = [rig.compactor(f"compactor-{number}").ready(60) for number in range(2)]
    replicas = [rig.replica(region, region).ready(60) for region in REGIONS]
    assert until(lambda: any(node.gathers() for node in compactors), 60)
    assert replicas[0].write(op("incr", "item", "n", by=options.stock))[0] == 200
    assert until(lambda: all(node.count("item") == options.stock for node in replicas), 30)

    sale = Sale(replicas, options)
    asyncio.run(sale.run(compactors))
    for region, times, codes in zip(REGIONS, sale.times, sale.codes, strict=True):
        p50, p99 = (round(1000 * sorted(times)[int(share * len(times))]) for share in (0.5, 0.99))
        print(f"{region:8} p50 {p50}, p99 {p99}, max {round(1000 * max(times))} ms; {dict(codes)}")
    again = sum(node.metric("tidemark_condition_conflicts_total") for node in replicas)
    print(f"sold {len(sale.buyers)}; {again:.0f} writes started again")
    sold = min(options.stock, options.callers)
    assert len(sale.buyers) == sold
    for node in replicas:
        row = node.get("item", "pull=strong")[1]["row"]
        assert (row["counters"]["n"], set(row["sets"]["buyers"])) == (
            options.stock - sold,
            sale.buyers,
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stock", type=int, default=5000)
    parser.add_argument("--callers", type=int, default=8000)
    parser.add_argument("--rate", type=float, default=1000, help="callers a second, in all")
    parser.add_argument(
        "--twice", type=float, default=0, help="the share that is sent to two regions"
    )
    parser.add_argument("--kill-after", type=float, help="kills the gatherer after so many seconds")
    parser.add_argument("--quorum", action="store_true")
    main(parser.parse_args())
