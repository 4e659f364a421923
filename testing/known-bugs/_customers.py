"""Shared by the scripts beside it: two customers with limited tokens, and their calls."""

import asyncio
import base64
import http.client
import json
import os
import re
import threading
import time
import zlib
from pathlib import Path

from rig import premise, until

CONTROL = os.environ.get("CONTROL") == "1"
VARIANT = os.environ.get("VARIANT", "")


def token_flag(rig):
    """The tokens `acme` and `bolt` may write, and `viewer` may read, one prefix each. `root` has no
    limits."""
    path = rig.folder / "tokens"
    path.write_text(
        "admin root\nwrite acme prefix=acme/\nwrite bolt prefix=bolt/\nread viewer prefix=acme/\n"
    )
    return f"--token-file={path}"


class Customer:
    """Calls one replica with one token, over a connection for each thread."""

    def __init__(self, node, token):
        self.port, self.token, self.local = node.port, token, threading.local()

    def call(self, path, body=None, headers=None, timeout=40):
        """The status, the answer and the seconds that it took. The status is 0 if there was no
        answer."""
        if not getattr(self.local, "connection", None):
            self.local.connection = http.client.HTTPConnection(
                "127.0.0.1", self.port, timeout=timeout
            )
        connection, began = self.local.connection, time.time()
        text = body if isinstance(body, (bytes, type(None))) else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self.token}", **(headers or {})}
        try:
            connection.request("GET" if body is None else "POST", path, text, headers)
            response = connection.getresponse()
            return response.status, json.loads(response.read()), time.time() - began
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            self.local.connection = None
            return 0, {"code": type(error).__name__}, time.time() - began

    def write(self, ops, query="", headers=None, **more):
        conditions = {"if": more.pop("conditions")} if "conditions" in more else {}
        return self.call(f"/v1/write?{query}", {"ops": ops, **conditions, **more}, headers)

    def save(self, ops):
        """For a set-up. The operations must be safe to repeat."""
        premise(until(lambda: self.write(ops)[0] == 200, 30), "the rows are saved")

    def get(self, key, query=""):
        return self.call(f"/v1/tables/t/rows/{key.replace('/', '%2F')}?{query}")


def repeat(call, until_time, pause=0.0, threads=1):
    """Starts threads that repeat `call` until that time. Returns a function that waits for their
    results."""
    results = []

    def loop():
        while time.time() < until_time:
            results.append(call())
            time.sleep(pause)

    started = [threading.Thread(target=loop, daemon=True) for _ in range(threads)]
    for thread in started:
        thread.start()

    def wait():
        for thread in started:
            thread.join()
        return results

    return wait


def summary(results):
    codes = {}
    for _, answer, _ in results:
        code = answer.get("code") or ("stale" if answer.get("stale") else "ok")
        codes[code] = codes.get(code, 0) + 1
    times = sorted(it[2] for it in results) or [0]
    return f"{codes}, median {times[len(times) // 2]:.3f} s, longest {times[-1]:.2f} s"


def many(node, token, path, body, connections, seconds):
    """Keeps that many calls in flight for that long, and honours `Retry-After`. Returns a function
    that waits for their results."""
    text, end, results = json.dumps(body), time.time() + seconds, []
    head = f"POST {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
    request = f"{head}Content-Length: {len(text)}\r\n\r\n{text}".encode()

    async def loop():
        writer = None
        while time.time() < end:
            began = time.time()
            try:
                if not writer:
                    reader, writer = await asyncio.open_connection("127.0.0.1", node.port)
                writer.write(request)
                lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
                length = int(re.search(r"content-length: (\d+)", lines)[1])
                status, answer = int(lines[9:12]), json.loads(await reader.readexactly(length))
            except (OSError, asyncio.IncompleteReadError) as error:
                writer, status, answer = None, 0, {"code": type(error).__name__}
            results.append((status, answer, time.time() - began))
            if status in (0, 429, 503):
                await asyncio.sleep(1)

    async def run():
        await asyncio.wait(
            [asyncio.create_task(loop()) for _ in range(connections)], timeout=seconds + 20
        )

    thread = threading.Thread(target=lambda: asyncio.run(run()), daemon=True)
    thread.start()
    return lambda: thread.join() or results


def token_of_a_later_tide(customer):
    """A well-formed session token of this database, for a tide that is days away."""
    token = customer.get(f"{customer.token}/any")[1]["session"]
    database_and_term = base64.urlsafe_b64decode(token + "==")[:16]
    fields = database_and_term + b"\xff\xff\x7f\x00"
    return (
        base64.urlsafe_b64encode(fields + zlib.crc32(fields).to_bytes(4, "little"))
        .decode()
        .rstrip("=")
    )


def memory_mib(node, kind="VmRSS"):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.search(kind + r":\s+(\d+)", status)[1]) >> 10
