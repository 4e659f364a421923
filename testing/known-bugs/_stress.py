"""Shared by the scripts beside it: kept connections, bounded loads, and a process's memory."""

import asyncio
import base64
import collections
import contextlib
import http.client
import json
import os
import socket
import sys
import threading
import time

from rig import premise, until

CONTROL = bool(os.environ.get("CONTROL"))
BEGAN = time.time()
# Hundreds of threads that wait for the interpreter would otherwise keep waking each other.
sys.setswitchinterval(0.2)
# operating.md, Sizing, with the defaults: `--memory` and half again, and twice `--max-bytes`.
DOCUMENTED_MIB = 256 * 3 // 2 + 2 * 64
# deploy/kubernetes/replica.yaml, which has the same `--memory`.
SHIPPED_LIMIT_MIB = 1024


def say(*words):
    print(f"{time.time() - BEGAN:5.1f}", *words, flush=True)


def text(size):
    return base64.b64encode(os.urandom(size * 3 // 4)).decode()


def peak_mib(node):
    with open(f"/proc/{node.process.pid}/status") as status:
        return next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))


def start_gatherer(rig, name="c", *flags):
    compactor = rig.compactor(name, "us-east", *flags)
    premise(until(compactor.gathers, 60), "the compactor gathers")
    return compactor


def import_rows(rig, rows):
    path = rig.folder / "rows.jsonl"
    with path.open("w") as out:
        out.writelines(json.dumps(row) + "\n" for row in rows)
    premise(rig.cli("import", path).returncode == 0, "the rows are imported")
    path.unlink()


class Client:
    """One connection that is kept open. A call gives `ok` or the error's code, and the answer."""

    def __init__(self, node, timeout=40):
        self.connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=timeout)

    def call(self, method, path, body=None, headers=None):
        try:
            self.connection.request(method, path, body and json.dumps(body), headers or {})
            response = self.connection.getresponse()
            answer = json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return type(error).__name__, {}
        return "ok" if response.status == 200 else answer["code"], answer

    def write(self, ops, key=None, **more):
        headers = {"Idempotency-Key": key} if key else None
        return self.call("POST", "/v1/write", {"ops": ops, **more}, headers)


class Load:
    """Calls `step(client, number)` on each of the `nodes`, at most once in each `gap`, for
    `seconds`."""

    def __init__(self, nodes, step, seconds, gap):
        self.answers, self.slowest = collections.Counter(), 0
        began = time.time()

        def run(number, node):
            client, due = Client(node), began + gap * number / len(nodes)
            while due < began + seconds:
                time.sleep(max(0, due - time.time()))
                sent = time.time()
                self.answers[step(client, number)[0]] += 1
                self.slowest = max(self.slowest, time.time() - sent)
                due = max(due + gap, time.time())

        self.threads = [
            threading.Thread(target=run, args=it, daemon=True) for it in enumerate(nodes)
        ]
        for thread in self.threads:
            thread.start()

    def join(self):
        for thread in self.threads:
            thread.join()
        return dict(self.answers)


class Link:
    """A way to the store that carries `mbit` Mbit/s in each direction. Its connections get equal
    shares, it buffers little, and it loses nothing. Give a process `env`."""

    def __init__(self, rig, mbit):
        self.rate, self.store_port = mbit * 125_000, rig.store_port
        self.free_at, self.carried = [0, 0], [0, 0]
        listener = socket.create_server(("127.0.0.1", 0), backlog=4096)
        self.env = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{listener.getsockname()[1]}"}
        threading.Thread(target=asyncio.run, args=(self._serve(listener),), daemon=True).start()

    async def _serve(self, listener):
        server = await asyncio.start_server(self._connect, sock=listener, backlog=4096, limit=16384)
        await server.serve_forever()

    async def _connect(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            from_store, to_store = await asyncio.open_connection("127.0.0.1", self.store_port)
            pipes = self._carry(reader, to_store, 0), self._carry(from_store, writer, 1)
            tasks = [asyncio.create_task(it) for it in pipes]
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in tasks:
                task.cancel()
            to_store.close()

    async def _carry(self, reader, writer, direction):
        with contextlib.suppress(OSError):
            while data := await reader.read(8192):
                now = time.monotonic()
                self.free_at[direction] = (
                    max(self.free_at[direction], now - 0.002) + len(data) / self.rate
                )
                self.carried[direction] += len(data)
                await asyncio.sleep(self.free_at[direction] - now)
                writer.write(data)
                await writer.drain()
