"""The time in a key: a new client's, and the first after a sleep or a late answer."""

import json
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from select import select

import pytest
from launcher import clock_variables
from remote import WITH_FETCH

from tidemark import Client, RowId

WRITE = [RowId("shipments", "S1").incr("scans")]
DAY = 86_400


class Replica:
    """A mock that saves every write, and notes how far the key's time was from its own."""

    def __init__(self) -> None:
        self.url = ""
        self.clock = 4_000_000_000
        self.tells_time = True
        # So many of the next requests get no answer.
        self.unanswered = 0
        self.answer_delay = 0
        self.errors: list[int] = []
        # How far the last key's time was after its own.
        self.lead = 0


@contextmanager
def mock_replica() -> Iterator[Replica]:
    replica = Replica()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if replica.tells_time:
                self.answer()

        def do_POST(self) -> None:
            if not self.rfile.read(int(self.headers["Content-Length"])):
                # As an earlier release does, it rejects an empty write without telling the time.
                self.send(400, {"code": "invalid", "detail": "", "outcome": "refused"})
                return
            born = self.headers["Idempotency-Key"].removeprefix("tidemark:").split(".")[0]
            replica.lead = int(born) - replica.clock
            replica.errors.append(abs(replica.lead))
            time.sleep(replica.answer_delay)
            self.answer(saved={"log": 1, "seq": 1}, session="s", replayed=False)

        def answer(self, **fields: object) -> None:
            self.send(200, {"clock": replica.clock, "home": 1, **fields})

        def send(self, status: int, fields: dict[str, object]) -> None:
            if replica.unanswered:
                replica.unanswered -= 1
                return
            body = json.dumps(fields).encode()
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        replica.url = f"http://127.0.0.1:{server.server_port}"
        yield replica
        server.shutdown()


@pytest.fixture
def wall_offset(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Callable[[int], None]:
    """Moves the clients' wall clock, and not their monotonic one. It must precede `connect`."""
    file, now = tmp_path / "offset", time.time

    def move(seconds: int) -> None:
        (tmp_path / "new").write_text(f"{seconds:+}\n")
        (tmp_path / "new").replace(file)
        monkeypatch.setattr(time, "time", lambda: now() + seconds)

    move(0)
    variables = clock_variables(FAKETIME_TIMESTAMP_FILE=str(file), FAKETIME_NO_CACHE="1")
    for name, value in (variables | {"FAKETIME_FORCE_MONOTONIC_FIX": "0"}).items():
        monkeypatch.setenv(name, value)
    return move


@pytest.mark.parametrize("connect", WITH_FETCH, indirect=True)
@pytest.mark.parametrize("event", ["sleep", "sleep without /readyz", "wall clock is set"])
def test_a_key_has_the_replicas_time_after_the_wall_clock_has_jumped(
    wall_offset: Callable[[int], None], connect: type[Client], event: str
) -> None:
    with mock_replica() as replica:
        db = connect(replica.url)
        db.write(WRITE)
        wall_offset(3 * DAY)
        replica.clock += 3 * DAY if event.startswith("sleep") else 0
        replica.tells_time = event != "sleep without /readyz"
        db.write(WRITE)
    assert max(replica.errors) < 60


@pytest.mark.parametrize("connect", WITH_FETCH, indirect=True)
def test_no_key_follows_a_jump_of_the_wall_clock_while_the_replica_is_silent(
    wall_offset: Callable[[int], None], connect: type[Client]
) -> None:
    with mock_replica() as replica:
        db = connect(replica.url, retry_for=60)
        db.write(WRITE)
        wall_offset(3 * DAY)
        replica.unanswered = 4
        db.write(WRITE)
    assert max(replica.errors) < 60


@pytest.mark.parametrize("connect", WITH_FETCH, indirect=True)
def test_no_first_key_is_sent_while_the_replica_is_silent(connect: type[Client]) -> None:
    """A key from the client's own clock could be dated after a delete that came during the call."""
    with mock_replica() as replica:
        replica.unanswered = 4
        connect(replica.url, retry_for=60).write(WRITE)
    assert max(replica.errors) < 60


@pytest.mark.parametrize("connect", WITH_FETCH, indirect=True)
def test_a_first_write_goes_to_no_replica_that_was_silent_about_the_time(
    connect: type[Client],
) -> None:
    with mock_replica() as replica, ExitStack() as stack:
        silent = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(2)]
        urls = [f"http://127.0.0.1:{it.getsockname()[1]}" for it in silent]
        connect([*urls, replica.url], retry_for=60).write(WRITE)
        assert [methods_sent_to(it) for it in silent] == [{b"GET"}, {b"GET"}]


def methods_sent_to(listener: socket.socket) -> set[bytes]:
    methods: set[bytes] = set()
    while select([listener], [], [], 0)[0]:
        with listener.accept()[0] as connection:
            if select([connection], [], [], 0)[0]:
                methods.update(connection.recv(4).split())
    return methods


@pytest.mark.parametrize("connect", WITH_FETCH, indirect=True)
def test_a_late_answer_dates_no_key_early(connect: type[Client]) -> None:
    """Such a write would look delayed, and be refused for a delete that came before it."""
    with mock_replica() as replica:
        db = connect(replica.url)
        db.write(WRITE)
        replica.answer_delay = 3
        db.write(WRITE)
        replica.answer_delay = 0
        replica.clock += 3
        db.write(WRITE)
    assert replica.lead > -2
