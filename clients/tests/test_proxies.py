"""Behind a proxy that repeats a request, a write counts once, and refused means refused."""

import http.client
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pytest
from cluster import Cluster
from remote import WITH_FETCH

from tidemark import Client, RowId, WriteRefused, WriteUnknown

S1 = RowId("shipments", "S1")
TOKEN = "writer-0123456789abcdef"


@contextmanager
def repeating_proxy(first: str, second: str, is_ready: bool = True) -> Iterator[str]:
    """Sends its first write to both replicas, and shows the second answer. Others go to `first`."""
    repeats = [second]

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if is_ready:
                self.pass_on([first], None)
            else:
                self.send_error(503)

        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            self.pass_on([first, repeats.pop()] if repeats else [first], body)

        def pass_on(self, urls: list[str], body: bytes | None) -> None:
            for url in urls:
                with closing(http.client.HTTPConnection(url.split("/")[-1])) as connection:
                    connection.request(self.command, self.path, body, dict(self.headers))
                    answer = connection.getresponse()
                    content = answer.read()
            self.send_response_only(answer.status)
            for name, value in [*answer.getheaders(), ("Connection", "close")]:
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

        def log_message(self, *_: Any) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def scans(url: str, token: str | None = None) -> int:
    with Client(url, token=token) as db:
        row = db.get(S1, pull="strong").value
    return row.counters["scans"] if row else 0


@pytest.mark.parametrize("connect", WITH_FETCH, indirect=True)
def test_a_write_whose_repeat_is_refused_counts_once(
    cluster: Cluster, connect: type[Client]
) -> None:
    saving, refusing = cluster.start(2)
    cluster.cut(1)
    with repeating_proxy(saving, refusing) as url:
        assert connect(url).write([S1.incr("scans")]).replayed
    assert scans(saving) == 1

    with repeating_proxy(saving, refusing) as url, pytest.raises(WriteUnknown) as unknown:
        connect(url, retry_for=0).write([S1.incr("scans", 10)])
    key = unknown.value.idempotency_key
    assert connect(saving).write([S1.incr("scans", 10)], idempotency_key=key).replayed
    assert scans(saving) == 11


@pytest.mark.parametrize("connect", WITH_FETCH, indirect=True)
def test_of_the_final_errors_only_a_malformed_write_is_refused_through_a_proxy(
    cluster: Cluster, connect: type[Client]
) -> None:
    for replica, role in enumerate(["write", "read"]):
        (tokens := cluster.folder / role).write_text(f"{role} {TOKEN}\n")
        cluster.flags[f"replica-{replica}"] = [f"--token-file={tokens}"]
    saving, refusing = cluster.start(2)
    with repeating_proxy(saving, refusing) as url:
        db = connect(url, token=TOKEN)
        with pytest.raises(WriteUnknown, match="forbidden"):
            db.write([S1.incr("scans")])
        with pytest.raises(WriteRefused, match="field name"):
            db.write([S1.incr("no spaces")])
    assert scans(saving, TOKEN) == 1


@pytest.mark.parametrize("is_ready", [True, False])
def test_a_wrong_clock_costs_no_write_behind_a_proxy(
    cluster: Cluster, connect_python: type[Client], monkeypatch: pytest.MonkeyPatch, is_ready: bool
) -> None:
    (url,), now = cluster.start(1, latency="none"), time.time
    with socket.socket() as down, repeating_proxy(url, url, is_ready) as proxy:
        down.bind(("127.0.0.1", 0))
        monkeypatch.setattr(time, "time", lambda: now() - 7200)
        db = connect_python([f"http://127.0.0.1:{down.getsockname()[1]}", proxy])
        db.write([S1.incr("scans")])
    assert scans(url) == 1


@pytest.mark.parametrize("connect", WITH_FETCH, indirect=True)
def test_no_key_is_sent_to_a_proxy_before_a_replica_has_told_the_time(
    connect: type[Client],
) -> None:
    keys: list[str | None] = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_error(503)

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            keys.append(self.headers["Idempotency-Key"])
            if len(keys) <= 2:
                self.send_error(503)
                return
            saved = b'{"saved":{"log":1,"seq":1},"session":"s","replayed":false}'
            invalid = (
                b'{"code":"invalid","detail":"","outcome":"refused","clock":4000000050,"home":1}'
            )
            status, body = (200, saved) if keys[-1] else (400, invalid)
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        connect(f"http://127.0.0.1:{server.server_port}").write([S1.incr("scans")])
        server.shutdown()
    assert [key[: len("tidemark:40000000")] for key in keys if key] == ["tidemark:40000000"]
