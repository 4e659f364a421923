"""HTTP/1.1 messages, for both transports. No I/O. `httptools` parses the answers."""

import hashlib
import os
import ssl
from dataclasses import dataclass
from typing import Any, Protocol, TypeAlias
from urllib.parse import quote, urlsplit

import httptools

from ._json import parse_json

Trust: TypeAlias = str | os.PathLike[str] | ssl.SSLContext | None

# Less than a replica keeps an idle connection, so that it never closes one under a write.
IDLE_TIMEOUT = 60.0
# A watched replica sends a heartbeat every five seconds. One that misses two is paused or gone.
STREAM_TIMEOUT = 12.0


class TransportError(Exception):
    """No whole answer came. The request may have arrived."""


class NotSent(TransportError):
    """No connection was made, so the request has not arrived and never will."""


class Origin:
    """One replica's address."""

    def __init__(self, url: str) -> None:
        parts = urlsplit(url)
        has_extras = "@" in parts.netloc or parts.query or parts.fragment
        if parts.scheme not in ("http", "https") or not parts.hostname or has_extras:
            raise ValueError(f"{url!r} is not a URL such as http://127.0.0.1:7400")
        self.url = parts.geturl().rstrip("/")
        self.is_tls = parts.scheme == "https"
        self.host = parts.hostname
        self.port = parts.port or (443 if self.is_tls else 80)
        self._authority = parts.netloc.encode("idna").decode()
        self._base_path = quote(parts.path.rstrip("/"), safe="/%")

    def encode(self, target: str, headers: dict[str, str], body: bytes | None) -> bytes:
        """A POST if there is a body, and otherwise a GET. The caller has checked the headers."""
        head = f"{self._base_path}{target} HTTP/1.1\r\nHost: {self._authority}\r\n"
        for name, value in headers.items():
            head += f"{name}: {value}\r\n"
        if body is None:
            return f"GET {head}\r\n".encode()
        head += f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n"
        return f"POST {head}\r\n".encode() + body


def tls_context(origins: list[Origin], trust: Trust) -> ssl.SSLContext | None:
    """The context for the `https` origins. Making one is slow, so it is made only if needed."""
    if isinstance(trust, ssl.SSLContext):
        return trust
    is_needed = any(origin.is_tls for origin in origins)
    return ssl.create_default_context(cafile=trust) if is_needed else None


def connection_id(client: tuple[Any, ...], server: tuple[Any, ...]) -> bytes:
    """Names a connection by its two ends, as `crates/api/src/connection.rs` does."""
    ends = " ".join(f"{host} {port}" for host, port, *_ in (client, server))
    return hashlib.sha256(ends.encode()).hexdigest().encode()


@dataclass(slots=True)
class Request:
    """A request, and its deadlines on the clock of `time.monotonic`."""

    origin: Origin
    data: bytes
    connect_deadline: float
    head_deadline: float
    body_deadline: float
    is_stream: bool = False
    """Whether a successful answer is handed over before its body, with the connection."""


class Stream(Protocol):
    """A connection on which a body is still arriving. Each transport has its own `read`."""

    def close(self) -> None: ...


class Response:
    """An answer, as far as it has arrived."""

    def __init__(self, request: Request, connection_id: bytes) -> None:
        self.request = request
        self.connection_id = connection_id
        self.status = 0
        """0 until all headers have arrived."""
        self.headers: dict[bytes, bytes] = {}
        self.chunks: list[bytes] = []
        self.is_complete = False
        self.keep_alive = False
        self.stream: Stream | None = None
        self._decoded: Any = None

    def __repr__(self) -> str:
        return f"status {self.status}"

    @property
    def is_success(self) -> bool:
        return 200 <= self.status < 300

    @property
    def is_direct(self) -> bool:
        """Whether it names this very connection, which shows that no proxy repeated the request."""
        return self.headers.get(b"tidemark-connection") == self.connection_id

    @property
    def is_open_stream(self) -> bool:
        return self.request.is_stream and self.is_success

    @property
    def deadline(self) -> float:
        """When to stop waiting for more of it."""
        return self.request.body_deadline if self.status else self.request.head_deadline

    # Not a `cached_property`. In Python 3.11 that holds a lock, which a forked child may inherit.
    @property
    def json(self) -> Any:
        if self._decoded is None:
            self._decoded = parse_json(self.take_body())
        return self._decoded

    def take_body(self) -> bytes:
        """What has arrived of the body since the last call."""
        chunks, self.chunks = self.chunks, []
        return b"".join(chunks)


class Parser:
    """Reads the answers on one connection. `httptools` calls the methods that start with `on_`."""

    def __init__(self) -> None:
        self._parser = httptools.HttpResponseParser(self)
        self.response: Response | None = None
        """The answer that is expected."""

    def feed(self, data: bytes) -> None:
        """Takes bytes from the connection, or no bytes at its end."""
        response = self._expected()
        try:
            if data:
                self._parser.feed_data(data)
            else:
                self._on_end_of_connection()
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            if not response.is_complete:
                raise TransportError(f"the answer is not valid HTTP: {error}") from None
            # Something has followed the answer, and must not be taken for the next one.
            response.keep_alive = False

    def _expected(self) -> Response:
        if self.response is None:
            raise TransportError("no answer was expected")
        return self.response

    def _on_end_of_connection(self) -> None:
        response = self._expected()
        has_length = {b"content-length", b"transfer-encoding"} & response.headers.keys()
        if has_length or not response.status:
            raise TransportError("the connection was closed")
        response.is_complete, self.response = True, None

    def on_message_begin(self) -> None:
        self._expected().headers = {}

    def on_header(self, name: bytes, value: bytes) -> None:
        self._expected().headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        # After an informational answer, the real one follows.
        if (status := self._parser.get_status_code()) >= 200:
            self._expected().status = status

    def on_body(self, chunk: bytes) -> None:
        self._expected().chunks.append(chunk)

    def on_message_complete(self) -> None:
        response = self._expected()
        if response.status:
            response.keep_alive = self._parser.should_keep_alive()
            response.is_complete, self.response = True, None
