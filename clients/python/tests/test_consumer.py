"""The queue consumer in `examples/` counts each message once, whatever fails."""

import importlib
import sqlite3
import subprocess
import sys
from collections import Counter
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from cluster import ROOT, Cluster, wait_until

from tidemark import Client

EXAMPLE = ROOT / "examples/consumer"
MESSAGES = 500


@pytest.mark.timeout(300)
def test_each_message_counts_once_although_it_is_delivered_again(cluster: Cluster) -> None:
    urls, path, log = cluster.start(3), cluster.folder / "queue", cluster.folder / "deliveries"
    subprocess.run([sys.executable, EXAMPLE / "message_queue.py", path, str(MESSAGES)], check=True)

    with ExitStack() as stack:
        queue = stack.enter_context(closing(sqlite3.connect(path, 60, isolation_level=None)))
        db = stack.enter_context(Client(urls[2]))
        output = stack.enter_context(log.open("a"))

        def start_consumer() -> subprocess.Popen[bytes]:
            command = [sys.executable, str(EXAMPLE / "consumer.py"), str(path), *urls]
            consumer = stack.enter_context(subprocess.Popen(command, stdout=output))
            stack.callback(consumer.kill)
            return consumer

        def outcomes() -> Counter[str]:
            return Counter(line.partition(" ")[0] for line in log.read_text().splitlines())

        def acknowledged() -> int:
            return MESSAGES - int(queue.execute("SELECT count(*) FROM messages").fetchone()[0])

        def scans() -> dict[str, int]:
            return {row.key: row.counters["scans"] for row in db.scan("shipments", pull="strong")}

        # While the queue is locked, the consumer saves writes that it cannot acknowledge.
        consumer = start_consumer()
        wait_until(lambda: acknowledged() >= 50)
        queue.execute("BEGIN IMMEDIATE")
        wait_until(lambda: sum(scans().values()) > acknowledged())
        consumer.kill()
        queue.execute("ROLLBACK")

        consumer = start_consumer()
        wait_until(lambda: acknowledged() >= 150)
        cluster.kill(0)
        wait_until(lambda: acknowledged() >= 250)
        cluster.pause(1)
        cluster.cut(2)
        wait_until(lambda: outcomes()["postponed"] > 0)
        cluster.resume(1)
        cluster.heal()

        # One message is invalid, and the other was first delivered too long ago.
        insert = "INSERT INTO messages (id, body, first_received_at) VALUES (?, ?, ?)"
        queue.execute(insert, ("invalid", '{"shipment": "", "parcels": 1}', None))
        queue.execute(insert, ("old", '{"shipment": "S0", "parcels": 1}', 1_000_000_000))
        assert consumer.wait() == 0

        assert scans() == {f"S{index}": MESSAGES // 10 for index in range(10)}
        assert outcomes()["replayed"] > 0
        left = queue.execute("SELECT id FROM messages WHERE rejected_because NOTNULL ORDER BY id")
        assert left.fetchall() == [("invalid",), ("old",)]


def test_a_move_to_another_database_rejects_no_message(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.syspath_prepend(EXAMPLE)
    consumer = importlib.import_module("consumer")
    queue = consumer.Queue(str(tmp_path / "queue"))
    (folder := tmp_path / "restored").mkdir()
    with ExitStack() as stack:
        restored = Cluster(folder)
        stack.callback(restored.stop)
        urls = [it.start(1, latency="none")[0] for it in (cluster, restored)]
        db = stack.enter_context(Client(urls, timeout=20))

        def deliver() -> object:
            queue.send({"shipment": "S1", "parcels": 1})
            return consumer.handle(db, queue, queue.receive(60))

        assert deliver() in ("saved", "replayed")
        cluster.kill(0)
        assert deliver() in ("saved", "replayed")
