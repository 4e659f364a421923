"""What a client sends again, against servers that stand in for replicas."""

import hashlib
import json
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pytest
from remote import WITH_FETCH, write_at_once

from tidemark import Client, RowId, Saved, WriteRefused, WriteUnknown

SCAN = {"ops": [RowId("shipments", "S1").incr("scans")]}


@contextmanager
def replica(
    refusal: Callable[[], str | None],
    keys: list[str],
    clock: Callable[[], float] = time.time,
    **more: bool,
) -> Iterator[str]:
    """Notes each write's key, and refuses it with the code that `refusal` gives, if any."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.answer(200, {"home": 7, "clock": clock()})

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            keys.append(self.headers["Idempotency-Key"])
            if code := refusal():
                self.answer(503, {"code": code, "detail": "", "outcome": "refused", **more})
            else:
                self.answer(200, {"saved": {"log": 1, "seq": 1}, "session": "t"})

        def answer(self, status: int, body: object) -> None:
            self.send_response(status)
            ends = " ".join(map(str, [*self.client_address, *self.connection.getsockname()]))
            self.send_header("Tidemark-Connection", hashlib.sha256(ends.encode()).hexdigest())
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        def log_message(self, *_: Any) -> None:
            pass

    class Server(ThreadingHTTPServer):
        request_queue_size = 1024

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_every_attempt_has_the_date_of_its_call(connect: type[Client]) -> None:
    """With a later date, the write could undo a delete that came during the call."""
    keys: list[str] = []
    end = time.monotonic() + 5
    with replica(lambda: "not_ready" if time.monotonic() < end else None, keys) as url:
        connect(url, retry_for=30).write(SCAN["ops"])
    dates = [int(key.removeprefix("tidemark:").split(".")[0]) for key in keys]
    assert len(set(keys)) > 1
    assert max(dates) == dates[0]
    assert "@" not in keys[-1], "a home would no longer take this key at once"


def test_an_outage_does_not_multiply_the_requests(connect: type[Client]) -> None:
    keys: list[str] = []
    with replica(lambda: "bucket_unreachable", keys) as url:
        outcomes = write_at_once(connect(url, retry_for=5), [SCAN] * 100)
    assert {type(outcome) for outcome in outcomes} == {WriteRefused}
    # With no budget, each is sent about nine times.
    assert 100 < len(keys) < 200


def test_calls_that_waited_for_the_budget_succeed_after_the_outage(connect: type[Client]) -> None:
    keys: list[str] = []
    with replica(lambda: "not_ready" if len(keys) < 115 else None, keys) as url:
        outcomes = write_at_once(connect(url, retry_for=60), [SCAN] * 100)
    assert {type(outcome) for outcome in outcomes} == {Saved}


@pytest.mark.parametrize("connect", ["python-async", "typescript"], indirect=True)
def test_a_burst_that_is_refused_once_gets_through(connect: type[Client]) -> None:
    keys: list[str] = []
    with replica(lambda: "overloaded" if len(keys) <= 600 else None, keys) as url:
        # Probes alone would take a minute.
        outcomes = write_at_once(connect(url, retry_for=45), [SCAN] * 600)
    assert {type(outcome) for outcome in outcomes} == {Saved}


def test_one_overloaded_replica_uses_up_no_budget(connect: type[Client]) -> None:
    with replica(lambda: "overloaded", []) as busy, replica(lambda: None, []) as idle:
        outcomes = write_at_once(connect([busy, idle], fail_fast=True), [SCAN] * 100)
    assert {type(outcome) for outcome in outcomes} == {Saved}


@pytest.mark.parametrize("shedding", [False, True])
def test_calls_are_held_back_only_if_replicas_shed(connect: type[Client], shedding: bool) -> None:
    keys: list[str] = []
    with replica(lambda: "overloaded", keys, shedding=shedding) as url:
        db = connect(url, retry_for=0)
        began = time.monotonic()
        outcomes = [*write_at_once(db, [SCAN]), *write_at_once(db, [SCAN] * 100)]
        allowed = 1 + 10 * (time.monotonic() - began)
    assert {type(outcome) for outcome in outcomes} == {WriteRefused}
    assert len(keys) <= allowed if shedding else len(keys) == 101


def test_a_conditional_write_names_no_home_and_is_sent_again_if_contended(
    connect: type[Client],
) -> None:
    keys: list[str] = []
    with replica(lambda: "contended" if len(keys) == 1 else None, keys) as url:
        connect(url).write(SCAN["ops"], only_if=[RowId("shipments", "S1").exists()])
    assert ["@" in key for key in keys] == [False, False]


@pytest.mark.parametrize("connect", ["typescript-fetch"], indirect=True)
def test_a_browser_keeps_its_key_since_a_refusal_may_answer_a_repeat(connect: type[Client]) -> None:
    keys: list[str] = []
    with replica(lambda: "not_ready", keys) as url, pytest.raises(WriteUnknown) as unknown:
        connect([url, url], retry_for=0).write(SCAN["ops"])
    assert keys == [unknown.value.idempotency_key] * 2


@pytest.mark.parametrize("connect", WITH_FETCH, indirect=True)
@pytest.mark.parametrize("first_is_down", [False, True])
def test_the_first_key_has_a_replicas_time(connect: type[Client], first_is_down: bool) -> None:
    """Behind a proxy, a key with the time of a wrong clock could not be replaced."""

    def clock() -> float:
        time.sleep(0 if first_is_down else 1.5)
        return 4e9 + 50

    keys: list[str] = []
    with replica(lambda: None, keys, clock) as url, socket.socket() as down:
        down.bind(("127.0.0.1", 0))
        urls = [f"http://127.0.0.1:{down.getsockname()[1]}"] * first_is_down + [url]
        connect(urls).write(SCAN["ops"])
    assert [key[: len("tidemark:40000000")] for key in keys] == ["tidemark:40000000"]
