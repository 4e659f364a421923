"""Deadlines and connections, against servers that misbehave."""

import asyncio
import socket
import socketserver
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import pytest
from cluster import Cluster

from tidemark import AsyncClient, Client, ReadFailed, RowId, WriteRefused, WriteUnknown
from tidemark._admission import MAX_CALLS, Lane

S1 = RowId("shipments", "S1")
ANSWER = b'HTTP/1.1 200 OK\r\ncontent-length: 12\r\n\r\n{"name":"a"}'
READY = b'HTTP/1.1 200 OK\r\ncontent-length: 29\r\n\r\n{"clock":1800000000,"home":1}'


@contextmanager
def serve(handle: Callable[[socket.socket], None]) -> Iterator[str]:
    """Calls `handle` with each connection, in a thread of its own."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError):
                handle(self.request)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://localhost:{server.server_address[1]}"
        server.shutdown()


@pytest.mark.parametrize(
    "start",
    [None, b"HTTP/1.1 200 OK\r\nx-slow: ", b"HTTP/1.1 200 OK\r\ncontent-length: 9999\r\n\r\n"],
    ids=["silent", "slow head", "slow body"],
)
def test_no_call_outlives_retry_for(connect_python: type[Client], start: bytes | None) -> None:
    def drip(connection: socket.socket) -> None:
        connection.sendall(start or b"")
        for _ in range(600):
            time.sleep(0.1)
            connection.sendall(b"x" if start else b"")

    with serve(drip) as url:
        # Without the caller's key, the write waits for the time, and is never sent.
        for key, outcome in ("key", WriteUnknown), (None, WriteRefused):
            db, began = connect_python([url, url], timeout=60, retry_for=2), time.monotonic()
            with pytest.raises(outcome):
                db.write([S1.incr("scans")], idempotency_key=key)
            assert time.monotonic() - began < 4


def test_a_name_that_never_resolves_is_within_retry_for(
    connect_python: type[Client], monkeypatch: pytest.MonkeyPatch
) -> None:
    has_failed = threading.Event()

    def hang(*_: Any, **__: Any) -> None:
        has_failed.wait(60)
        raise socket.gaierror

    monkeypatch.setattr(socket, "getaddrinfo", hang)
    began = time.monotonic()
    with pytest.raises(WriteRefused, match="unreachable"):
        connect_python("http://replica.test", timeout=60, retry_for=2).write([S1.incr("scans")])
    has_failed.set()
    assert time.monotonic() - began < 4


def test_a_connection_is_used_again(connect_python: type[Client]) -> None:
    connections = []

    def answer_all(connection: socket.socket) -> None:
        connections.append(connection)
        while connection.recv(65536):
            connection.sendall(b"HTTP/1.1 103 Early Hints\r\n\r\n" + ANSWER)

    with serve(answer_all) as url:
        db = connect_python(url, retry_for=0)
        assert [db.status()["name"] for _ in range(3)] == ["a"] * 3
    assert len(connections) == 1


def test_a_late_or_unasked_answer_goes_to_no_other_call(connect_python: type[Client]) -> None:
    wrong = ANSWER.replace(b'"a"', b'"b"')
    has_timed_out = threading.Event()
    replies = [ANSWER, ANSWER + wrong, wrong]

    def answer(connection: socket.socket) -> None:
        while connection.recv(65536):
            reply = replies.pop()
            has_timed_out.wait(60)
            connection.sendall(reply)

    with serve(answer) as url:
        db = connect_python(url, timeout=1, retry_for=0)
        with pytest.raises(ReadFailed, match="unanswered"):
            db.status()
        has_timed_out.set()
        assert [db.status()["name"] for _ in range(2)] == ["a"] * 2


def test_writes_beyond_the_limit_wait_unsent_and_reads_pass_them(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setitem(MAX_CALLS, Lane.SLOW, 4)
    writes = []

    def answer_only_reads(connection: socket.socket) -> None:
        while request := connection.recv(65536):
            if request.startswith(b"GET /readyz"):
                connection.sendall(READY)
            elif request.startswith(b"GET"):
                connection.sendall(ANSWER)
            else:
                writes.append(request)

    async def main(url: str) -> None:
        async with AsyncClient(url, timeout=60, retry_for=5) as db:
            calls = [asyncio.create_task(db.write([S1.incr("scans")])) for _ in range(10)]
            await asyncio.sleep(0)
            await db.status()
            assert not any(call.done() for call in calls)
            # A cancelled call makes room for the newest.
            calls[0].cancel()
            errors = await asyncio.gather(*calls[1:], return_exceptions=True)
        expected = [WriteUnknown] * 3 + [WriteRefused] * 5 + [WriteUnknown]
        assert [type(error) for error in errors] == expected

    with serve(answer_only_reads) as url:
        asyncio.run(main(url))
    assert len(writes) <= 5


def test_a_write_over_the_limit_is_refused(cluster: Cluster, connect_python: type[Client]) -> None:
    db = connect_python(cluster.start(1))
    with pytest.raises(WriteRefused, match="too_large"):
        db.write([S1.set(f"f{index}", "v" * 65_000) for index in range(200)])
    db.write([S1.incr("scans")])
