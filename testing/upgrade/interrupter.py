"""Kills a command at a chosen one of its changes to the bucket."""

from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count
from threading import Thread

from fleet import Fleet, exchange


def run_until_change(fleet: Fleet, last: int, *arguments: str) -> tuple[int, str]:
    """Kills the command once change number `last` has taken effect, before it gets the answer.

    Returns its exit status and its stderr.
    """
    changes = count(1)

    class Proxy(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def handle(self) -> None:
            with suppress(OSError):
                super().handle()

        def forward(self) -> None:
            length = int(self.headers.get("Content-Length", 0))
            body = self.rfile.read(length)
            number = 0 if self.command in ("GET", "HEAD") else next(changes)
            if number > last or len(body) < length:
                return
            url = fleet.store + self.path
            status, headers, answer = exchange(self.command, url, body, dict(self.headers))
            if number == last:
                process.kill()
                return
            self.send_response_only(status)
            for header in headers:
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(answer)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward

    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        process = fleet.command(*arguments, store=f"http://127.0.0.1:{proxy.server_port}")
        Thread(target=proxy.serve_forever, args=(0.02,)).start()
        try:
            _, logged = process.communicate(timeout=60)
        finally:
            process.kill()
            proxy.shutdown()
    return process.returncode, logged
