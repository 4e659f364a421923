"""One Python process under a server's load, on replicas in Sydney. `scripts/bench-python` runs it.

By default an `AsyncClient` makes calls at a fixed rate, each in a session of its own, and each is
timed from when it was due. A second process makes a tenth as many, as a reference. After a steady
period the first replica is paused, and later resumed.
"""

import argparse
import asyncio
import gc
import itertools
import sys
import tempfile
import time
from array import array
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from cluster import Cluster

from tidemark import AsyncClient, Client, RowId, TidemarkError

ROWS = [RowId("shipments", f"S{index}") for index in range(2000)]
WARM_UP_SECONDS = 3
PAUSE_SECONDS = 10
THAWED_SECONDS = 15


@dataclass
class Timings:
    """The latencies of the calls that were due in some period, in milliseconds."""

    reads: "array[float]" = field(default_factory=lambda: array("d"))
    writes: "array[float]" = field(default_factory=lambda: array("d"))
    failed: int = 0
    cpu_seconds: float = 0.0

    def __add__(self, other: "Timings") -> "Timings":
        reads, writes = self.reads + other.reads, self.writes + other.writes
        failed, cpu_seconds = self.failed + other.failed, self.cpu_seconds + other.cpu_seconds
        return Timings(reads, writes, failed, cpu_seconds)

    def print(self, label: str, seconds: float) -> None:
        line = f"{label:<14}"
        for latencies in map(sorted, (self.reads, self.writes)):
            line += f"{len(latencies) / seconds:9.0f}"
            for share in 0.5, 0.99, 1.0:
                at = round(share * (len(latencies) - 1))
                line += f"{latencies[at]:8.1f}" if latencies else f"{'-':>8}"
        print(f"{line}{self.failed:8}{self.cpu_seconds / seconds:7.2f}")


HEADING = (
    f"{'ms':<14}  reads/s     p50     p99     max writes/s     p50     p99     max  failed  cores"
)


async def offer(urls: list[str], rate: float, start: float, seconds: int) -> list[Timings]:
    """Makes `rate` calls a second, of which a third are writes. Gives each second's timings."""
    timings: defaultdict[int, Timings] = defaultdict(Timings)

    async def call(session: AsyncClient, number: int) -> None:
        due, row = number / rate, ROWS[number % len(ROWS)]
        second = timings[int(due)]
        try:
            if number % 3:
                await session.get(row)
            else:
                await session.write([row.incr("scans"), row.set("status", "loaded")])
        except TidemarkError:
            second.failed += 1
        else:
            latency = (time.monotonic() - start - due) * 1000
            (second.reads if number % 3 else second.writes).append(latency)

    async with AsyncClient(urls) as db, asyncio.TaskGroup() as calls:
        cpu = time.process_time()
        for number in range(int(rate * seconds)):
            if (wait := start + number / rate - time.monotonic()) > 0:
                await asyncio.sleep(wait)
            calls.create_task(call(db.session(), number))
            if number % int(rate / 10) == 0:
                before, cpu = cpu, time.process_time()
                timings[int(number / rate)].cpu_seconds += cpu - before
    return [timings[second] for second in range(seconds)]


def run_server(urls: list[str], rate: float, start: float, seconds: int) -> list[Timings]:
    return asyncio.run(offer(urls, rate, start, seconds))


def measure_tasks(
    cluster: Cluster, writes_per_s: int, steady_seconds: int, gc_threshold: int
) -> Timings:
    pause_at = WARM_UP_SECONDS + steady_seconds
    resume_at = pause_at + PAUSE_SECONDS
    start, seconds = time.monotonic() + 1, resume_at + THAWED_SECONDS
    with ProcessPoolExecutor(
        2, initializer=gc.set_threshold, initargs=(gc_threshold,)
    ) as processes:
        runs = [
            processes.submit(run_server, cluster.urls, rate, start, seconds)
            for rate in (3 * writes_per_s, 0.3 * writes_per_s)
        ]
        time.sleep(start + pause_at - time.monotonic())
        cluster.pause(0)
        time.sleep(PAUSE_SECONDS)
        cluster.resume(0)
        loaded, reference = (run.result() for run in runs)

    # The calls of the last second are still in flight at the pause.
    steady = slice(WARM_UP_SECONDS, pause_at - 1)
    sum(reference[steady], Timings()).print("reference", steady_seconds - 1)
    sum(loaded[steady], Timings()).print("steady", steady_seconds - 1)
    for second in range(pause_at - 1, seconds):
        event, since = ("freeze", pause_at) if second < resume_at else ("thaw", resume_at)
        loaded[second].print(f"{event} {second - since:+} s", 1)
    return sum(loaded + reference, Timings())


def measure_threads(cluster: Cluster, threads: int, seconds: int) -> Timings:
    """Threads share one `Client` and its session. Each makes a write and two reads, in a loop."""
    timings, rows = Timings(), itertools.cycle(ROWS)
    start, cpu = time.monotonic(), time.process_time()

    def serve(db: Client) -> None:
        while time.monotonic() < start + seconds:
            row = next(rows)
            for latencies in timings.writes, timings.reads, timings.reads:
                sent = time.monotonic()
                if latencies is timings.reads:
                    db.get(row)
                else:
                    db.write([row.incr("scans"), row.set("status", "loaded")])
                latencies.append((time.monotonic() - sent) * 1000)

    with Client(cluster.urls) as db, ThreadPoolExecutor(threads) as pool:
        list(pool.map(serve, [db] * threads))
    timings.cpu_seconds = time.process_time() - cpu
    timings.print(f"{threads} threads", time.monotonic() - start)
    return timings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--writes", type=int, default=1000, help="a second, with twice the reads")
    parser.add_argument("--seconds", type=int, default=30, help="of steady load")
    parser.add_argument("--threads", type=int, help="share a blocking client instead; no pause")
    parser.add_argument("--gc-threshold", type=int, default=gc.get_threshold()[0])
    args = parser.parse_args()

    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder), ["sydney", "sydney"])
        try:
            urls = cluster.start(2)
            print(HEADING, flush=True)
            if args.threads:
                total = measure_threads(cluster, args.threads, args.seconds)
            else:
                total = measure_tasks(cluster, args.writes, args.seconds, args.gc_threshold)
            with Client(urls) as db:
                counted = sum(row.counters["scans"] for row in db.scan("shipments", pull="strong"))
        finally:
            cluster.stop()
    print(f"{len(total.writes)} writes were saved, and the rows count {counted}")
    sys.exit(total.failed > 0 or counted != len(total.writes))


if __name__ == "__main__":
    main()
