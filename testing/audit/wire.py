"""One HTTP exchange, on a connection of its own so that a failure belongs to one request."""

import http.client
import json
import os
import time
from contextlib import suppress
from dataclasses import dataclass, field


@dataclass
class Answer:
    status: int = 0  # 0 if none came
    body: object = None
    headers: dict = field(default_factory=dict)
    connected: bool = True


def own_address():
    """A loopback address made from this process's id, so no other cluster can be reached at it."""
    return "127.{}.{}.{}".format(*(os.getpid() + (64 << 16)).to_bytes(3))


def call(port, method, path, body=None, headers=None, wait=8.0, host=None):
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body, separators=(",", ":"), ensure_ascii=False).encode()
    connection = http.client.HTTPConnection(host or own_address(), port, timeout=wait)
    try:
        connection.connect()
    except OSError:
        return Answer(connected=False)
    try:
        # A server may answer an oversized request without reading all of it.
        with suppress(BrokenPipeError, ConnectionResetError):
            connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        content = response.read()
        names = {name.lower(): value for name, value in response.getheaders()}
        is_json = "json" in names.get("content-type", "")
        parsed = json.loads(content) if is_json else content.decode(errors="replace")
        return Answer(response.status, parsed, names)
    except (OSError, http.client.HTTPException):
        return Answer()
    finally:
        connection.close()


def events(port, path, last_id, wait):
    """Yields server-sent events as dicts, until the stream breaks or is silent for `wait`."""
    connection = http.client.HTTPConnection(own_address(), port, timeout=wait)
    try:
        connection.request("GET", path, headers={"Last-Event-ID": last_id} if last_id else {})
        response = connection.getresponse()
        event = {}
        while response.status == 200 and (line := response.readline()).endswith(b"\n"):
            if line.strip():
                name, _, value = line.decode().rstrip("\r\n").partition(":")
                event[name] = value.removeprefix(" ")
            elif event:
                yield event
                event = {}
    except (OSError, http.client.HTTPException):
        return
    finally:
        connection.close()


def eventually(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result
