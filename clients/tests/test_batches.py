"""Concurrent `get`s share requests, and each still behaves as if it were alone."""

import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from cluster import Cluster, send
from remote import CLIENTS, get_at_once

from tidemark import Answer, Client, RowId, TidemarkError

pytestmark = pytest.mark.parametrize(
    "connect", [it for it in CLIENTS if it != "python"], indirect=True
)
ROWS = [RowId("shipments", str(number)) for number in range(200)]


def counters(sessions: list[Client]) -> list[int | str | None]:
    """Each session reads its own row. Gives the row's counter, or the error's code."""

    def show(outcome: object) -> int | str | None:
        if isinstance(outcome, TidemarkError):
            return outcome.code
        assert isinstance(outcome, Answer)
        return None if outcome.value is None else int(outcome.value.counters["scans"])

    return list(map(show, get_at_once(sessions, ROWS[: len(sessions)])))


def reads_served(url: str) -> int:
    metrics = send("GET", f"{url}/metrics").decode()
    return sum(map(int, re.findall(r'requests_total\{call="read",code="ok"\} (\d+)', metrics)))


def test_warm_rows_take_few_requests(cluster: Cluster, connect: type[Client]) -> None:
    [url] = cluster.start(1)
    db = connect(url)
    saved = db.write(row.incr("scans", int(row.key)) for row in ROWS[1:])
    sessions, expected = [db.session() for _ in ROWS], [None, *range(1, len(ROWS))]
    assert counters(sessions) == expected

    before = reads_served(url)
    assert counters(sessions) == expected
    assert reads_served(url) - before < len(ROWS) / 10
    for answer in get_at_once(sessions, ROWS):
        assert isinstance(answer, Answer)
        assert answer.version.includes(saved)


def test_a_bad_token_fails_only_its_own_call_and_a_session_that_is_ahead_waits(
    cluster: Cluster, connect: type[Client]
) -> None:
    db, writer = map(connect, cluster.start(2))
    sessions = [db.session() for _ in range(10)]
    counters(sessions)
    writer.write([ROWS[5].incr("scans")])
    sessions[5] = db.session(writer.session_token)
    assert counters(sessions)[5] == 1

    sessions[3] = db.session("no-token")
    assert counters(sessions) == [None, None, None, "invalid", None, 1, None, None, None, None]


def test_a_batch_moves_each_session_and_fails_over(cluster: Cluster, connect: type[Client]) -> None:
    db = connect(cluster.start(2))
    counters([db.session() for _ in range(10)])
    sessions = [db.session() for _ in range(10)]
    counters(sessions)
    assert all(session.session_token for session in sessions)

    cluster.kill(0)
    assert counters(sessions) == [None] * 10


def test_the_time_in_a_batch_counts_towards_retry_for(connect: type[Client]) -> None:
    class Behind(BaseHTTPRequestHandler):
        """Takes most of `retry_for` over a batch."""

        def do_POST(self) -> None:
            if b"cached_only" in self.rfile.read(int(self.headers["Content-Length"])):
                time.sleep(7)
            self.send_response(503)
            self.end_headers()
            self.wfile.write(b'{"code":"behind_session","detail":""}')

    with ThreadingHTTPServer(("127.0.0.1", 0), Behind) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        db = connect(f"http://127.0.0.1:{server.server_port}", timeout=10, retry_for=12)
        began = time.monotonic()
        assert counters([db.session() for _ in range(4)]) == ["behind_session"] * 4
        assert 7 < time.monotonic() - began < 16
        server.shutdown()
