"""A socket on which every wait ends at a deadline, by `time.monotonic`."""

from __future__ import annotations

import os
import select
import socket
import ssl
import threading
import time
from concurrent.futures import Future
from typing import Any

_CHUNK_BYTES = 256 << 10


def seconds_until(deadline: float) -> float:
    left = deadline - time.monotonic()
    if left <= 0:
        raise TimeoutError("timed out")
    return left


class Socket:
    """It takes in what arrives while it sends, so a long pipeline can't block both ends."""

    def __init__(
        self, host: str, port: int, ca_file: str | os.PathLike[str] | None, deadline: float
    ) -> None:
        self._socket = _connect(host, port, deadline)
        self._received = bytearray()
        self._may_lack_tls = ca_file is None
        try:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if ca_file is not None:
                context = _trusting(ca_file)
                self._socket.settimeout(seconds_until(deadline))
                self._socket = context.wrap_socket(self._socket, server_hostname=host)
            self._socket.setblocking(False)
        except BaseException:
            self.close()
            raise

    def send(self, data: bytes, deadline: float) -> None:
        unsent = memoryview(data)
        while unsent:
            seconds_until(deadline)
            try:
                unsent = unsent[self._socket.send(unsent[:_CHUNK_BYTES]) :]
            except (BlockingIOError, ssl.SSLWantWriteError, ssl.SSLWantReadError):
                self._wait(select.POLLIN | select.POLLOUT, deadline)
                self._take_in()

    def read_line(self, most_bytes: int, deadline: float) -> bytes:
        """Without its CRLF."""
        while (end := self._received.find(b"\r\n")) < 0:
            if len(self._received) > most_bytes:
                raise ValueError("the line is too long")
            self._receive(deadline)
        line = bytes(self._received[:end])
        del self._received[: end + 2]
        return line

    def read_counted(self, count: int, deadline: float) -> bytes:
        """So many bytes, without the CRLF after them."""
        while len(self._received) < count + 2:
            self._receive(deadline)
        data = bytes(memoryview(self._received)[:count])
        del self._received[: count + 2]
        return data

    def skip_repeats(self, line: bytes, most: int) -> int:
        """Skips up to `most` lines that have arrived, if all are this one, and says how many."""
        if not self._received.startswith(line):
            return 0
        count = max(0, min(most, len(self._received) // len(line)))
        if not self._received.startswith(line * count):
            return 0
        del self._received[: len(line) * count]
        return count

    def close(self) -> None:
        """Sends nothing, so a forked child can close its copy without harm to its parent."""
        self._socket.close()

    def _receive(self, deadline: float) -> None:
        seconds_until(deadline)
        while not self._take_in():
            self._wait(select.POLLIN, deadline)

    def _take_in(self) -> bool:
        try:
            data = self._socket.recv(_CHUNK_BYTES)
        except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
            return False
        except ConnectionResetError:
            data = b""
        if not data:
            hint = " at once; if it has credentials, give a ca_file" if self._may_lack_tls else ""
            raise ConnectionError("it closed the connection" + hint)
        self._may_lack_tls = False
        self._received += data
        return True

    def _wait(self, events: int, deadline: float) -> None:
        poll = select.poll()
        poll.register(self._socket, events)
        poll.poll(min(seconds_until(deadline), 3600) * 1000)


def _trusting(ca_file: str | os.PathLike[str]) -> ssl.SSLContext:
    # A default context would also trust the system's authorities.
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        context.load_verify_locations(ca_file)
    except OSError as error:
        raise ConnectionError(f"can't read a certificate from {ca_file}: {error}") from error
    return context


def _connect(host: str, port: int, deadline: float) -> socket.socket:
    failure = OSError("the name has no address")
    addresses = _resolve(host, port, deadline)
    for tried, (*_, address) in enumerate(addresses):
        share_s = seconds_until(deadline) / (len(addresses) - tried)
        try:
            return socket.create_connection(address[:2], share_s)
        except OSError as error:
            failure = error
    raise failure


def _resolve(host: str, port: int, deadline: float) -> list[Any]:
    """On another thread, because the system's resolver takes no deadline."""
    addresses: Future[list[Any]] = Future()

    def look_up() -> None:
        try:
            addresses.set_result(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
        except Exception as error:
            addresses.set_exception(error)

    resolver = threading.Thread(target=look_up, name="evbuf-resolver", daemon=True)
    resolver.start()
    while resolver.is_alive():
        resolver.join(seconds_until(deadline))
    return addresses.result()
