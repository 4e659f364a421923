"""Failing over, and sending writes again."""

import json
import select
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, HTTPServer, ThreadingHTTPServer
from typing import Literal
from urllib.parse import urlsplit

import pytest
from cluster import Cluster, wait_until
from remote import WITH_FETCH

from tidemark import Client, ReadFailed, RowDeleted, RowId, WriteRefused, WriteUnknown

S1 = RowId("shipments", "S1")


def scans(db: Client, row: RowId = S1) -> int:
    found = db.get(row, pull="strong").value
    return found.counters["scans"] if found else 0


@pytest.mark.parametrize("connect", WITH_FETCH, indirect=True)
def test_a_session_outlives_its_replica(cluster: Cluster, connect: type[Client]) -> None:
    db = connect(cluster.start(2))
    saved = db.write([S1.incr("scans")])
    cluster.kill(0)
    assert db.get(S1, pull="none").version.includes(saved)
    db.write([S1.incr("scans")])
    assert scans(db) == 2


def test_a_write_that_never_connected_is_refused(cluster: Cluster, connect: type[Client]) -> None:
    with pytest.raises(WriteRefused) as refusal:
        connect(f"http://{cluster.free_address()}", retry_for=0).write([S1.incr("scans")])
    assert refusal.value.code == "unreachable"


def test_a_refused_write_goes_elsewhere_or_waits(cluster: Cluster, connect: type[Client]) -> None:
    urls = cluster.start(2)
    cluster.cut(0)
    with pytest.raises(WriteRefused):
        connect(urls[0], retry_for=0).write([S1.incr("scans", 100)])
    assert connect(urls[0]).get(S1).stale

    db = connect(urls)
    db.write([S1.incr("scans")])
    threading.Timer(0.5, cluster.heal).start()
    connect(urls[0]).write([S1.incr("scans")])
    assert scans(db) == 2


@pytest.mark.parametrize(
    ("status", "form"),
    [(422, b'"code":"row_deleted"'), (409, b'"code":"no_such_row","deleted":true')],
)
def test_a_write_whose_row_was_deleted_is_not_sent_again(
    connect: type[Client], status: int, form: bytes
) -> None:
    attempts = []

    class Refusing(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            attempts.append(self.rfile.read(int(self.headers["content-length"])))
            body = b'{%b,"detail":"deleted","outcome":"refused"}' % form
            self.send_response(status)
            self.send_header("content-type", "application/problem+json")
            self.send_header("content-length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with HTTPServer(("127.0.0.1", 0), Refusing) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with pytest.raises(RowDeleted):
            connect(f"http://127.0.0.1:{server.server_port}").write([S1.incr("n")], pull="strong")
        server.shutdown()
    # An empty write only asks for the time.
    assert len([body for body in attempts if body]) == 1


def test_a_write_whose_answer_is_lost_is_sent_again_and_counts_once(
    cluster: Cluster, connect: type[Client]
) -> None:
    first, second = cluster.start(2)
    bad_gateway = b"HTTP/1.1 502 Bad Gateway\r\ncontent-length: 0\r\n\r\n"
    cut_short = b'HTTP/1.1 200 OK\r\ncontent-length: 90\r\n\r\n{"saved":'
    for index, instead in enumerate([b"", bad_gateway, cut_short]):
        row = RowId("shipments", f"S{index}")
        db = connect([lose_one_answer(first, instead), second])
        assert db.write([row.incr("scans")]).replayed, "the proxy did not pass the write on"
        assert scans(db, row) == 1


def test_an_unknown_write_carries_the_key_with_which_to_send_it_again(
    cluster: Cluster, connect: type[Client]
) -> None:
    first, second = cluster.start(2)
    with pytest.raises(WriteUnknown) as unknown:
        connect(lose_one_answer(first, b""), retry_for=0).write([S1.incr("scans")])
    db, key = connect(second), unknown.value.idempotency_key
    # These attempts are not stored, which says nothing of the first.
    nobody = connect(f"http://{cluster.free_address()}", retry_for=0)
    for client, is_transient in [(nobody, True), (db.session("malformed"), False)]:
        with pytest.raises(WriteUnknown) as again:
            client.write([S1.incr("scans")], idempotency_key=key)
        assert (again.value.idempotency_key, again.value.is_transient) == (key, is_transient)
    db.write([S1.incr("scans")], idempotency_key=key)
    with pytest.raises(WriteRefused, match="key_reused"):
        db.write([S1.incr("scans", 100)], idempotency_key=key)
    assert scans(db) == 1


def test_a_saved_write_is_not_called_refused_under_a_token_with_other_limits(
    cluster: Cluster, connect: type[Client]
) -> None:
    tokens = cluster.folder / "tokens"
    tokens.write_text("write old\nwrite new table=shipments\n")
    urls = cluster.start(1, f"--token-file={tokens}")
    old, new = connect(urls, token="old"), connect(urls, token="new")
    for key, first, second in [("a", old, new), ("b", new, old)]:
        first.write([S1.incr("scans")], idempotency_key=key)
        with pytest.raises(WriteUnknown) as unknown:
            second.write([S1.incr("scans")], idempotency_key=key)
        assert (unknown.value.code, unknown.value.is_transient) == ("key_in_doubt", False)
        with pytest.raises(WriteRefused, match="key_reused"):
            first.write([S1.incr("scans", 100)], idempotency_key=key)
    assert scans(new) == 2


def test_a_first_write_does_not_wait_for_the_gatherer(
    cluster: Cluster, connect: type[Client]
) -> None:
    urls = cluster.start(1)
    # A busy machine can make a client give up asking for its home.
    assert any(connect(urls).write([S1.incr("scans")]).log != 0 for _ in range(10))


def test_a_paused_replica_costs_no_write(cluster: Cluster, connect: type[Client]) -> None:
    db = connect(cluster.start(2))
    # By its second write at the latest, a client names the replica as the home of its keys.
    db.write([S1.incr("scans")])
    assert db.write([S1.incr("scans", 10)]).log != 0
    cluster.pause(0)
    connect(cluster.urls).get(S1)
    db.write([S1.incr("scans", 100)])
    assert scans(db) == 111


def test_a_reader_leaves_a_stale_replica_and_returns_when_that_is_ready(
    cluster: Cluster, connect: type[Client]
) -> None:
    db = connect(cluster.start(2))
    cluster.cut(0)
    db.get(S1)
    assert db.status()["name"] == "replica-1"
    cluster.heal()
    give_up_at = time.monotonic() + 60
    while db.status()["name"] != "replica-0":
        assert time.monotonic() < give_up_at
        time.sleep(0.1)


def test_a_token_that_a_ready_replica_never_reaches_moves_no_other_session(
    cluster: Cluster, connect: type[Client]
) -> None:
    class BehindEverySession(BaseHTTPRequestHandler):
        """Is ready, and answers a request with a session token as if that were forged."""

        def do_GET(self) -> None:
            self.send_response(503 if "Tidemark-Session" in self.headers else 200)
            self.end_headers()
            self.wfile.write(b'{"name":"behind","code":"behind_session","detail":""}')

    writer = connect(cluster.start(1))
    writer.write([S1.incr("scans")])
    with HTTPServer(("127.0.0.1", 0), BehindEverySession) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        db = connect([f"http://127.0.0.1:{server.server_port}", *cluster.urls])
        assert len(db.session(writer.session_token).page("shipments").value.rows) == 1
        assert db.status()["name"] == "behind"
        server.shutdown()
    with pytest.raises(ValueError, match="too long"):
        db.session("x" * 100_000).get(S1)


def test_all_sessions_leave_a_replica_that_is_behind_because_it_is_cut_off(
    cluster: Cluster, connect: type[Client]
) -> None:
    urls = cluster.start(2)
    db, elsewhere = connect(urls), connect(urls[1])
    cluster.cut(0)
    elsewhere.write([S1.incr("scans")])
    assert db.session(elsewhere.session_token).get(S1).value is not None
    assert db.status()["name"] == "replica-1"


def lose_one_answer(replica: str, instead: bytes) -> str:
    """A proxy that passes one request on, waits for its answer, says `instead`, and disconnects."""
    listener = socket.create_server(("127.0.0.1", 0))
    address = ("127.0.0.1", urlsplit(replica).port)

    def serve() -> None:
        # The client's first request is not its write, but the request for its key's home.
        listener.accept()[0].close()
        client = listener.accept()[0]
        # If no other replica has told it the time, it then sends an empty write.
        if b"content-length: 0\r" in client.recv(65536, socket.MSG_PEEK).lower():
            with client:
                client.recv(65536)
                body = b'{"code":"invalid","detail":"","outcome":"refused"}'
                head = b"HTTP/1.1 400 Bad Request\r\nconnection: close\r\ncontent-length: %d"
                client.sendall(head % len(body) + b"\r\n\r\n" + body)
            client = listener.accept()[0]
        with listener, client, socket.create_connection(address) as server:
            while server not in select.select([client, server], [], [])[0]:
                server.sendall(client.recv(65536))
            client.sendall(instead)

    url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    threading.Thread(target=serve, daemon=True).start()
    return url


class StandIn(ThreadingHTTPServer):
    """Answers every read with `age`, and never says that it is ready for writes."""

    def __init__(self, age: int, reads: list[int]) -> None:
        super().__init__(("127.0.0.1", 0), StandInHandler)
        self.age, self.reads, self.url = age, reads, f"http://127.0.0.1:{self.server_port}"
        self.fault: Literal["hangs up", "is starting"] | None = None


class StandInHandler(BaseHTTPRequestHandler):
    server: StandIn

    def do_GET(self) -> None:
        self.answer("ready" if self.path == "/readyz?for=reads" else None)

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.reads.append(age := self.server.age)
        answer = {"rows": [None], "version": {"tide": 1, "next_log": 1, "logs": {}}, "session": "t"}
        self.answer(json.dumps({**answer, "age_ms": age, "stale": age > 1000}))

    def answer(self, body: str | None) -> None:
        if self.server.fault != "hangs up":
            body = None if self.server.fault else body
            self.send_response(200 if body else 503)
            self.end_headers()
            self.wfile.write((body or '{"code":"not_ready","detail":""}').encode())


@pytest.fixture
def stale_pair() -> Iterator[tuple[StandIn, StandIn]]:
    """A near replica and a far one, which note their reads in one list."""
    reads: list[int] = []
    with StandIn(2000, reads) as near, StandIn(9000, reads) as far, ExitStack() as stack:
        for server in (near, far):
            threading.Thread(target=server.serve_forever, daemon=True).start()
            stack.callback(server.shutdown)
        yield near, far


@pytest.mark.parametrize(
    "after", [1.1, pytest.param(0, marks=pytest.mark.xfail(reason="it is left out for a second"))]
)
def test_a_stale_read_is_repeated_at_a_replica_that_was_stale_before(
    connect: type[Client], stale_pair: tuple[StandIn, StandIn], after: float
) -> None:
    near, far = stale_pair
    db = connect([near.url, far.url])
    assert db.get(S1).age_ms == 2000
    assert near.reads == [2000, 9000]
    far.age = 0
    time.sleep(after)
    assert not db.get(S1).stale


def test_sequential_reads_in_an_outage_do_not_each_visit_every_replica(
    connect: type[Client], stale_pair: tuple[StandIn, StandIn]
) -> None:
    near, far = stale_pair
    db, began = connect([near.url, far.url]), time.monotonic()
    assert all(db.get(S1).stale for _ in range(50))
    assert 1 <= far.reads.count(far.age) <= 1 + time.monotonic() - began


def test_a_replica_that_fails_reads_is_not_asked_by_every_stale_one(
    connect: type[Client], stale_pair: tuple[StandIn, StandIn]
) -> None:
    near, far = stale_pair
    db, began = connect([near.url, far.url]), time.monotonic()
    far.fault = "is starting"
    assert all(db.get(S1).stale for _ in range(20))
    assert far.reads.count(far.age) <= 1 + time.monotonic() - began


@pytest.mark.xfail(reason="it is left out for a second")
def test_a_stale_read_is_repeated_at_a_replica_that_failed_one_before(
    connect: type[Client], stale_pair: tuple[StandIn, StandIn]
) -> None:
    near, far = stale_pair
    db = connect([near.url, far.url])
    far.fault = "is starting"
    db.get(S1)
    far.age, far.fault = 0, None
    assert not db.get(S1).stale


def test_a_replica_that_was_silent_is_used_for_reads_before_it_takes_writes(
    connect: type[Client], stale_pair: tuple[StandIn, StandIn]
) -> None:
    near, far = stale_pair
    db = connect([near.url, far.url])
    far.fault = "hangs up"
    assert db.get(S1).stale
    far.age, far.fault = 0, None
    # Half of the time after which a read would try it in any case.
    time.sleep(2)
    assert not db.get(S1).stale


def test_a_silent_replica_delays_one_stale_read_and_is_used_once_it_is_back(
    cluster: Cluster, connect: type[Client]
) -> None:
    db = connect(cluster.start(2))
    far = connect(cluster.urls[1])
    cluster.cut(0)
    # This waits for a takeover, if the replica that is cut off was the gatherer.
    far.write([S1.incr("scans")], idempotency_key="scan")
    cluster.pause(1)
    assert db.get(S1).stale
    assert all(db.get(S1).stale for _ in range(20))
    cluster.resume(1)
    wait_until(lambda: not far.get(S1).stale)
    time.sleep(0.6)
    assert not db.get(S1).stale


def test_failing_fast_ends_a_call_once_every_replica_has_failed_it(
    cluster: Cluster, connect: type[Client]
) -> None:
    db = connect(cluster.start(2), retry_for=3600, fail_fast=True)
    cluster.cut(0)
    db.write([S1.incr("scans")])
    cluster.cut(1)
    with pytest.raises(WriteRefused):
        db.write([S1.incr("scans")])
    with pytest.raises(WriteUnknown):
        db.write([S1.incr("scans")], idempotency_key="perhaps sent before")
    cluster.kill(0)
    cluster.kill(1)
    with pytest.raises(ReadFailed):
        db.get(S1)


def test_failing_fast_still_settles_a_write_in_doubt(
    cluster: Cluster, connect: type[Client]
) -> None:
    db = connect(cluster.start(1), timeout=2, retry_for=3600, fail_fast=True)
    # A client that has not been told the time sends no write.
    db.write([RowId("shipments", "other").incr("scans")])
    cluster.pause(0)
    threading.Timer(5, cluster.resume, [0]).start()
    db.write([S1.incr("scans")])
    assert scans(connect(cluster.urls)) == 1


def test_an_attempt_ends_with_retry_for(cluster: Cluster, connect: type[Client]) -> None:
    db = connect(cluster.start(1), timeout=10, retry_for=1)
    cluster.pause(0)
    began = time.monotonic()
    with pytest.raises(ReadFailed):
        db.tables()
    assert time.monotonic() - began < 8
