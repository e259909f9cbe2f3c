"""A socket on which every wait ends at a deadline, by `time.monotonic`."""

from __future__ import annotations

import contextlib
import errno
import math
import os
import select
import signal
import socket
import ssl
import stat
import struct
import sys
import time
from collections.abc import Iterator
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from evbuf._threads import longest_sleep_s, start_daemon

_MOST_LINKS = 40  # As many as Linux follows.

# Of Linux's `tcp_info`: unanswered probes, unacknowledged segments, and ms since the last answer.
_TCP_INFO = struct.Struct("=3xB20xI28xI")
# Of its `ucred`.
_PEER_USER = struct.Struct("=4xI4x")
_CHUNK_BYTES = 256 << 10
# A Unix socket's buffer doesn't grow as TCP's does.
_UNIX_SEND_BYTES = 1 << 20


def is_path(host: str) -> bool:
    """Whether it names a Unix socket."""
    return host.startswith("/")


def seconds_until(deadline: float) -> float:
    left = deadline - time.monotonic()
    if left <= 0:
        raise TimeoutError("timed out")
    return left


@contextlib.contextmanager
def without_sigpipe() -> Iterator[None]:
    """The program may die of that signal, and TLS has no `MSG_NOSIGNAL`."""
    blocked = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGPIPE])
    try:
        yield
    finally:
        if signal.SIGPIPE not in blocked:
            if signal.SIGPIPE in signal.sigpending():
                signal.sigtimedwait([signal.SIGPIPE], 0)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGPIPE])


def _folders_on_the_way(start: Path, path: Path, links_left: int = _MOST_LINKS) -> Iterator[Path]:
    """Each in which a name is looked up, also a name in a symbolic link."""
    for name in path.parts:
        yield start
        if (start / name).is_symlink():
            if not links_left:
                raise OSError(errno.ELOOP, os.strerror(errno.ELOOP))
            yield from _folders_on_the_way(start, (start / name).readlink(), links_left - 1)
        start /= name


class Socket:
    """It takes in what arrives while it sends, so a long pipeline can't block both ends.

    It fails once the other machine has acknowledged nothing for `silence_s`, if that is given.
    A gateway that only stops reading still acknowledges, which `TCP_USER_TIMEOUT` would ignore.
    """

    def __init__(
        self,
        host: str,
        port: int,
        ca_file: str | os.PathLike[str] | None,
        deadline: float,
        silence_s: float | None,
    ) -> None:
        self._unix = is_path(host)
        if self._unix:
            self._socket = _connect_to_path(host, deadline)
            ca_file = silence_s = None
        else:
            self._socket = _connect(host, port, deadline, silence_s or math.inf)
        self.received = bytearray()
        # `recv` would map and unmap this much memory at every call.
        self._chunk = memoryview(bytearray(_CHUNK_BYTES))
        self._may_lack_tls = ca_file is None and not self._unix
        self._patience_s = self._heard_at = -math.inf
        self._silence_s = silence_s if silence_s and sys.platform == "linux" else math.inf
        try:
            if not self._unix:
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if self._silence_s < math.inf:
                _send_probes(self._socket)
            self._socket.setblocking(False)
            if ca_file is not None:
                context = _trusting(ca_file)
                self._socket = context.wrap_socket(
                    self._socket, server_hostname=host, do_handshake_on_connect=False
                )
                self._shake_hands(self._socket, deadline)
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

    def require_trusted(self, path: str) -> None:
        """Before a password goes to a Unix socket, whose listener shows no certificate."""
        if self._listener() in (0, os.geteuid()):
            return
        for folder in _folders_on_the_way(Path("/"), Path(path)):
            if folder.stat().st_mode & stat.S_IWOTH:
                why = f"it is another user's, and anyone may write to {folder}"
                raise ConnectionError(f"{why}, so it gets no password")

    def close(self) -> None:
        """Sends nothing, so a forked child can close its copy without harm to its parent."""
        self._socket.close()

    def interrupt(self) -> None:
        """Any thread may call it."""
        with contextlib.suppress(OSError):
            socket.socket.shutdown(self._socket, socket.SHUT_RDWR)  # Beneath TLS.

    def outlast_silence(self, patience_s: float) -> None:
        """From now on, `receive` also waits until so long after the last bytes came."""
        self._patience_s = patience_s
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)
        self._silence_s = math.inf

    def is_delivered(self) -> bool:
        """Whether the other machine is known to have acknowledged all that was sent."""
        return self._unix or (sys.platform == "linux" and not self._tcp_info()[1])

    def receive(self, deadline: float) -> None:
        """Adds more to `received`, from whose front the caller deletes what it has read."""
        # A reply is seldom there yet, and each system call hands Python's lock to another thread.
        # TLS keeps nothing back, as a chunk holds a whole record.
        deadline = max(deadline, self._heard_at + self._patience_s)
        self._wait(select.POLLIN, deadline)
        while not self._take_in():
            self._wait(select.POLLIN, deadline)
        self._heard_at = time.monotonic()

    def _shake_hands(self, tls: ssl.SSLSocket, deadline: float) -> None:
        while True:
            try:
                return tls.do_handshake()
            except ssl.SSLWantReadError:
                self._wait(select.POLLIN, deadline)
            except ssl.SSLWantWriteError:
                self._wait(select.POLLOUT, deadline)

    def _take_in(self) -> bool:
        try:
            count = self._socket.recv_into(self._chunk)
        except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
            return False
        except ConnectionResetError:
            count = 0
        if count == 0:
            hint = " at once; if it has credentials, give a ca_file" if self._may_lack_tls else ""
            raise ConnectionError("it closed the connection" + hint)
        self._may_lack_tls = False
        self.received += self._chunk[:count]
        return True

    def _listener(self) -> int | None:
        if sys.platform != "linux":
            return None
        peer = self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER_USER.size)
        return int(_PEER_USER.unpack(peer)[0])

    def _tcp_info(self) -> tuple[int, ...]:
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        return _TCP_INFO.unpack(info)

    def _wait(self, events: int, deadline: float) -> None:
        poll = select.poll()
        poll.register(self._socket, events)
        owed_since = time.monotonic()
        step_s = min(self._silence_s / 8, longest_sleep_s())
        while not poll.poll(min(seconds_until(deadline), step_s) * 1000):
            if self._silence_s < math.inf:
                probes, segments, unheard_ms = self._tcp_info()
                if not probes and not segments:
                    owed_since = time.monotonic()
                elif min(time.monotonic() - owed_since, unheard_ms / 1000) >= self._silence_s:
                    raise TimeoutError("timed out")


def _trusting(ca_file: str | os.PathLike[str]) -> ssl.SSLContext:
    # A default context would also trust the system's authorities.
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        context.load_verify_locations(ca_file)
    except OSError as error:
        raise ConnectionError(f"can't read a certificate from {ca_file}: {error}") from error
    return context


def _send_probes(connection: socket.socket) -> None:
    """They give the other machine something to acknowledge while a reply is awaited."""
    if sys.platform == "linux":
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)


def _connect(host: str, port: int, deadline: float, silence_s: float) -> socket.socket:
    failure = OSError("the name has no address")
    addresses = _resolve(host, port, deadline)
    for tried, (*_, address) in enumerate(addresses):
        share_s = seconds_until(deadline) / (len(addresses) - tried)
        try:
            return socket.create_connection(address[:2], min(share_s, silence_s))
        except OSError as error:
            failure = error
    raise failure


def _connect_to_path(path: str, deadline: float) -> socket.socket:
    connection = socket.socket(socket.AF_UNIX)
    try:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _UNIX_SEND_BYTES)
        connection.settimeout(seconds_until(deadline))
        connection.connect(path)
    except BaseException:
        connection.close()
        raise
    return connection


def _resolve(host: str, port: int, deadline: float) -> list[Any]:
    """On another thread, because the system's resolver takes no deadline."""
    addresses: Future[list[Any]] = Future()

    def look_up() -> None:
        try:
            addresses.set_result(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
        except Exception as error:
            addresses.set_exception(error)

    try:
        resolver = start_daemon("resolver", look_up)
    except RuntimeError:  # No thread may start at exit, where a writer or a client still dials.
        look_up()
        return addresses.result()
    while resolver.is_alive():
        resolver.join(min(seconds_until(deadline), longest_sleep_s()))
    return addresses.result()
