"""The example that copies a table to SQLite ends with the same rows, whatever is killed."""

import json
import random
import sqlite3
import subprocess
import sys
import time
from contextlib import ExitStack, closing
from typing import Any

import pytest
from cluster import BUCKET, ROOT, Cluster, send, wait_until

from tidemark import Client, Op, RowId

PROGRAM = ROOT / "examples/replicate/replicate.py"


def any_change(dice: random.Random, key: str) -> Op:
    row, number = RowId("shipments", key), dice.randrange(5)
    choices = [row.set("at", number), row.incr("scans", 1), row.add("tags", str(number))]
    return dice.choice([*choices, row.remove("tags", str(number)), row.delete()])


@pytest.mark.timeout(300)
def test_the_copy_is_equal_after_kills_and_is_made_only_once(cluster: Cluster) -> None:
    cluster.init_flags = ["--history=1h", "--keep=0s", "--snapshot-every=300ms"]
    urls, dice = cluster.start(2, latency="none"), random.Random(1)
    path, log = cluster.folder / "copy", cluster.folder / "output"

    with ExitStack() as stack:
        db, output = stack.enter_context(Client(urls)), stack.enter_context(log.open("a"))

        def start() -> subprocess.Popen[bytes]:
            command = [sys.executable, str(PROGRAM), str(path), "shipments", *urls]
            program = stack.enter_context(subprocess.Popen(command, stdout=output))
            stack.callback(program.kill)
            return program

        def write(seconds: float) -> None:
            until = time.monotonic() + seconds
            while time.monotonic() < until:
                db.write(any_change(dice, f"S{key}") for key in dice.sample(range(3000), 200))

        def is_equal() -> bool:
            rows = db.scan("shipments", page_size=1000, pull="strong")
            expected = {row.key: [row.registers, row.counters, row.sets] for row in rows}
            with closing(sqlite3.connect(path, 60)) as sql:
                copied: list[Any] = sql.execute("SELECT * FROM rows").fetchall()
            return expected == {key: list(map(json.loads, rest)) for key, *rest in copied}

        def oldest_tide_in_a_slot() -> int:
            listing = send(
                "GET", f"{cluster.members['store'].url}/test?list-type=2&prefix=db/tides/"
            )
            objects = listing.decode().split("<Contents>")[1:]
            tides = [it for it in objects if "<Size>22</Size>" not in it]
            return min(int(it.split("</Key>")[0].rsplit("/", 1)[1]) for it in tides)

        write(1)
        program = start()
        wait_until(lambda: "copied" in log.read_text())
        for _ in range(6):
            write(dice.uniform(0.2, 1))
            program.kill()
            program.wait()
            program = start()

        # While it is away, its tides are swept, and no replica has them in memory any more.
        program.kill()
        write(1)
        missed = db.get(RowId("shipments", "S0"), pull="strong").version.tide
        wait_until(lambda: oldest_tide_in_a_slot() > missed)
        for replica in range(2):
            cluster.restart(replica)
        assert not is_equal()
        program = start()
        wait_until(is_equal)
        assert log.read_text() == "copied the whole table\n"

        # Without a history it has to copy the table again, and still misses no delete.
        program.kill()
        write(0.5)
        missed = db.get(RowId("shipments", "S0"), pull="strong").version.tide
        command = [cluster.program, "configure", BUCKET, "--history=0"]
        subprocess.run(command, env=cluster.environment("local.operator"), check=True)
        wait_until(lambda: oldest_tide_in_a_slot() > missed)
        for replica in range(2):
            cluster.restart(replica)
        start()
        wait_until(is_equal)
        wait_until(lambda: log.read_text() == "copied the whole table\n" * 2)


def test_the_copy_has_every_value_unchanged(cluster: Cluster) -> None:
    values = ["12345678901234567.89", "1e400", "[" * 1200 + "]" * 1200, "7" * 5000, r'"\ud83d"']
    urls, path = cluster.start(1, latency="none"), cluster.folder / "copy"
    for number, value in enumerate(values):
        cluster.set_raw("t", str(number), "v", value)
    command = [sys.executable, str(PROGRAM), str(path), "t", *urls]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as program:
        assert program.stdout is not None
        said = program.stdout.readline()
        program.kill()
    assert said == b"copied the whole table\n"
    with closing(sqlite3.connect(path)) as sql:
        copied = sql.execute("SELECT registers FROM rows ORDER BY key").fetchall()
    assert copied == [(f'{{"v":{value}}}',) for value in values]
