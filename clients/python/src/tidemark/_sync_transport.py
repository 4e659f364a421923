"""Sending requests on blocking sockets, from any number of threads."""

import ipaddress
import selectors
import socket
import ssl
import threading
import time
from concurrent.futures import Future
from contextlib import suppress
from typing import Any

from ._http import (
    STREAM_TIMEOUT,
    NotSent,
    Origin,
    Parser,
    Request,
    Response,
    TransportError,
    connection_id,
)
from ._pool import Pool

READ_SIZE = 1 << 16


class Connection:
    """One connection, which carries one request at a time."""

    def __init__(self, connected: socket.socket) -> None:
        self._socket = connected
        self._id = connection_id(connected.getsockname(), connected.getpeername())
        self._parser = Parser()

    def exchange(self, request: Request) -> Response:
        """Sends the request. Returns once its answer is complete, or its stream is open."""
        response = self._response = self._parser.response = Response(request, self._id)
        try:
            self._socket.settimeout(_time_left(request.head_deadline))
            self._socket.sendall(request.data)
        except (ConnectionError, ssl.SSLEOFError):
            # A replica that refuses a large request may answer and close before it has read all.
            pass
        except OSError as error:
            raise TransportError(repr(error)) from error
        while not (response.is_complete or response.is_open_stream):
            self._receive(response.deadline)
        return response

    def wait(self) -> None:
        """Waits for more of an open stream, and takes none of it, so it may be interrupted."""
        is_decrypted = isinstance(self._socket, ssl.SSLSocket) and self._socket.pending()
        if self._response.chunks or self._response.is_complete or is_decrypted:
            return
        with selectors.DefaultSelector() as selector:
            selector.register(self._socket, selectors.EVENT_READ)
            if not selector.select(STREAM_TIMEOUT):
                raise TransportError("the stream is silent")

    def read(self) -> bytes:
        """More of an open stream. Raises `TransportError` at its end."""
        deadline = time.monotonic() + STREAM_TIMEOUT
        while not self._response.chunks:
            if self._response.is_complete:
                raise TransportError("the stream has ended")
            self._receive(deadline)
        return self._response.take_body()

    def is_usable(self) -> bool:
        """An idle connection has nothing to read, unless the replica has closed it."""
        try:
            self._socket.setblocking(False)
            self._socket.recv(1)
        except OSError as error:
            return isinstance(error, BlockingIOError | ssl.SSLWantReadError)
        return False

    def close(self) -> None:
        self._socket.close()

    def _receive(self, deadline: float) -> None:
        try:
            self._socket.settimeout(_time_left(deadline))
            self._parser.feed(self._socket.recv(READ_SIZE))
        except OSError as error:
            raise TransportError(repr(error)) from error


class Transport:
    """The connections of one client in one process."""

    def __init__(self, origins: list[Origin], tls: ssl.SSLContext | None) -> None:
        self._pool = Pool[Connection](origins)
        self._tls = tls

    def send(self, request: Request) -> Response:
        """Sends the request once. Raises `TransportError`."""
        origin = request.origin
        connection = self._pool.take(origin) or self._connect(origin, request.connect_deadline)
        try:
            response = connection.exchange(request)
        except BaseException as error:
            self._pool.discard(connection, origin, error)
            raise
        self._pool.release(connection, response)
        return response

    def close(self) -> None:
        self._pool.close()

    def _connect(self, origin: Origin, deadline: float) -> Connection:
        try:
            *others, last = _resolve(origin, deadline)
            for address in others:
                with suppress(OSError):
                    return self._open(origin, address, (time.monotonic() + deadline) / 2)
            return self._open(origin, last, deadline)
        except OSError as error:
            raise NotSent(repr(error)) from error

    def _open(self, origin: Origin, address: str, deadline: float) -> Connection:
        connected = socket.create_connection((address, origin.port), _time_left(deadline))
        connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if origin.is_tls:
            assert self._tls is not None
            connected.settimeout(_time_left(deadline))
            connected = self._tls.wrap_socket(connected, server_hostname=origin.host)
        return Connection(connected)


def _resolve(origin: Origin, deadline: float) -> list[str]:
    """The origin's IP addresses. The system's resolver has no timeout, so it runs in a thread."""
    try:
        return [str(ipaddress.ip_address(origin.host))]
    except ValueError:
        found: Future[list[Any]] = Future()

    def look_up() -> None:
        try:
            found.set_result(socket.getaddrinfo(origin.host, origin.port, type=socket.SOCK_STREAM))
        except OSError as error:
            found.set_exception(error)

    threading.Thread(target=look_up, daemon=True).start()
    return [address[0] for *_, address in found.result(_time_left(deadline))]


def _time_left(deadline: float) -> float:
    if (left := deadline - time.monotonic()) <= 0:
        raise TimeoutError("timed out")
    return left
