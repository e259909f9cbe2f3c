"""One connection to a gateway, which threads take turns on and a forked child replaces."""

from __future__ import annotations

import math
import os
import secrets
import sys
import threading
import time
import weakref
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from socket import gethostname
from typing import Any

from evbuf._resp import Command, encode, outcome_of, outcomes_of, read_replies, read_reply
from evbuf._socket import Socket, is_path, without_sigpipe
from evbuf._threads import longest_sleep_s
from evbuf._values import Answer, Outcome, RefusedError, StaleTokenError

_LONGEST_TIMEOUT_S = 1e9  # Locks and sockets take no endless one.
_LEAST_SILENCE_S = 0.3
_LONGEST_SILENCE_S = 10
_SPARE_LINKS = 15


def checked(reply: Any) -> Any:
    """The reply, unless it is a refusal."""
    if isinstance(reply, Outcome) and not reply.ok:
        raise (StaleTokenError if reply.answer is Answer.STALE_TOKEN else RefusedError)(*reply)
    return reply


def _new_worker() -> int:
    return secrets.randbelow(2**53 - 1) + 1  # Exact as a double, as some Redis clients read it.


class PasswordFile:
    """Is read for each new connection, as credentials may be replaced while a program runs."""

    def __init__(self, path: Path) -> None:
        self._path = path.absolute()
        self._password = path.read_text("utf-8-sig").strip()

    def read(self) -> str:
        """The last password stays while the file is missing or empty, as during a copy."""
        with suppress(OSError):
            self._password = self._path.read_text("utf-8-sig").strip() or self._password
        return self._password


class Link:
    """Sends commands and receives their replies in order. It dials when used, and again later."""

    def __init__(
        self,
        host: str,
        port: int,
        password: str | PasswordFile | None,
        ca_file: str | os.PathLike[str] | None,
        timeout_s: float,
        name: str | None,
        silence_s: float | None = None,
    ) -> None:
        if password is not None and ca_file is None and not is_path(host):
            raise ValueError("a password needs a ca_file, so that it isn't sent in the clear")
        if not timeout_s > 0:
            raise ValueError(f"timeout_s must be above 0, not {timeout_s}")
        if not isinstance(name, (str, type(None))):
            raise TypeError(f"name must be a str, not {type(name).__name__}")
        self._host, self._port, self._password = host, port, password
        self._name = name
        self._ca_file = None if ca_file is None else Path(ca_file).absolute()
        self.timeout_s = min(timeout_s, _LONGEST_TIMEOUT_S)
        self._silence_s = silence_s and min(max(silence_s, _LEAST_SILENCE_S), _LONGEST_SILENCE_S)
        self._turn = threading.RLock()
        self._in_call = False
        self.cluster: tuple[bytes, ...] = ()
        self.only_reports = False
        """If so, a gateway that reaches no cluster will do, as it passes reports on later."""
        self._socket: Socket | None = None
        self._batch_sizes: deque[int] = deque()
        self._unanswered_greetings = 0
        self._batch_sender = threading.current_thread()
        self._spares: list[Link] = []
        self.worker = _new_worker()
        _LINKS.add(self)

    def another(self, silence_s: float | None = None) -> Link:
        """With `silence_s`, it dials anew once the gateway's machine has been silent for about so
        long. TCP would resend ever later, or wait in vain for a machine that was reset.
        """
        return Link(
            self._host,
            self._port,
            self._password,
            self._ca_file,
            self.timeout_s,
            self._name,
            silence_s,
        )

    @property
    def name(self) -> str:
        return self._name or f"{gethostname()}:{os.getpid()}"

    @property
    def batches_in_flight(self) -> int:
        return len(self._batch_sizes)

    def call(self, *command: object, wait_s: float = 0) -> Any:
        return checked(self.call_many([command], wait_s)[0])

    def call_concurrently(self, *command: object) -> Any:
        """As `call`, but on a spare connection if another thread has the turn."""
        for link in self._with_spares():
            turn = link._turn
            if turn.acquire(blocking=False):
                try:
                    return link.call(*command)
                finally:
                    turn.release()
        return secrets.choice(list(self._with_spares())).call(*command)

    def _with_spares(self) -> Iterator[Link]:
        """They stay with this link's cluster, so there are none until that is known."""
        yield self
        if self.cluster and not self._spares:
            spares = [self.another() for _ in range(_SPARE_LINKS)]
            for spare in spares:
                spare.cluster = self.cluster
            self._spares = self._spares or spares
        yield from self._spares

    def call_many(self, commands: Sequence[Command], wait_s: float = 0) -> list[Any]:
        return self.call_encoded(encode(commands), len(commands), wait_s)

    def call_encoded(
        self, data: bytes, count: int, wait_s: float = 0, latest: float = math.inf
    ) -> list[Any]:
        with self._take_turn(wait_s, latest) as deadline:
            self._require_no_batches()
            with self._connected(deadline) as socket:
                socket.send(data, deadline)
                return read_replies(socket, count, deadline)

    def order(self, *command: object) -> Any:
        """As `call`, but the gateway takes each step only once it has heard that we still wait."""
        with self._take_turn() as deadline:
            self._require_no_batches()
            with self._connected(deadline) as socket:
                socket.send(encode([("EV.ORDER", *command)]), deadline)
                while (reply := read_reply(socket, deadline)) == b"READY":
                    left_ms = max(0, int((deadline - time.monotonic()) * 1000))
                    socket.send(encode([("EV.PROCEED", left_ms)]), deadline)
        return checked(reply)

    def greet(self, command: Command, latest: float) -> None:
        """Keeps the connection to a frozen gateway, which could not take a new one for a close.

        Only batches and other greetings may follow.
        """
        with self._take_turn(latest=latest) as deadline, self._connected(deadline) as socket:
            socket.send(encode([command]), deadline)
            self._unanswered_greetings += 1
            try:
                self._await_greetings(socket, deadline)
            except TimeoutError:
                if not socket.is_delivered():
                    raise

    def send_batch(self, data: bytes, size: int, latest: float = math.inf) -> None:
        with self._take_turn(latest=latest) as deadline, self._connected(deadline) as socket:
            self._batch_sender = threading.current_thread()
            self._batch_sizes.append(size)
            socket.send(data, deadline)

    def receive_outcomes(self, latest: float = math.inf) -> list[Outcome]:
        with self._take_turn(latest=latest) as deadline:
            if not self._batch_sizes:
                raise RuntimeError("no batch is in flight")
            with self._connected(deadline) as socket:
                self._await_greetings(socket, deadline)
                return outcomes_of(read_reply(socket, deadline), self._batch_sizes.popleft())

    def close(self) -> None:
        for spare in self._spares:
            spare.close()
        if sys.is_finalizing():  # A thread that has stopped for good may have the turn.
            self._turn = threading.RLock()
        with self._turn:
            self._close_socket()
            if self._batch_sender is threading.current_thread():
                self._batch_sizes.clear()

    def interrupt(self) -> None:
        """Ends another thread's call in `ConnectionError`, if that has a connection."""
        if (socket := self._socket) is not None:
            socket.interrupt()

    def outlast_silence(self) -> None:
        """Lifts `silence_s` from the present connection, and the timeout while a reply arrives."""
        if (socket := self._socket) is not None:
            socket.outlast_silence(self.timeout_s)

    def leave_to_parent(self) -> None:
        """In a forked child: two processes on one connection would take each other's replies."""
        self._turn = threading.RLock()
        self._in_call = False
        self.worker = _new_worker()
        self._close_socket()

    @contextmanager
    def _take_turn(self, wait_s: float = 0, latest: float = math.inf) -> Iterator[float]:
        """Gives the call's deadline, which the wait for other threads counts against."""
        timeout_at = time.monotonic() + self.timeout_s + wait_s
        deadline = min(latest, timeout_at)
        turn = self._turn
        while not turn.acquire(timeout=min(self.timeout_s + wait_s, longest_sleep_s())):
            if time.monotonic() >= timeout_at:
                raise self._failure("timed out behind another thread's call")
        try:
            if self._in_call:
                raise RuntimeError("a signal handler can't use the client that it interrupted")
            self._check_batches()
            try:
                self._in_call = True
                yield deadline
            finally:
                self._in_call = False
        finally:
            turn.release()

    def _await_greetings(self, socket: Socket, deadline: float) -> None:
        while self._unanswered_greetings:
            read_reply(socket, deadline)
            self._unanswered_greetings -= 1

    def _require_no_batches(self) -> None:
        if self._batch_sizes:
            raise RuntimeError("receive the outcomes of the batches in flight first")

    def _check_batches(self) -> None:
        """Outcomes are matched by their order, so only their sender may follow batches."""
        if not self._batch_sizes:
            return
        ours = self._batch_sender is threading.current_thread()
        if not ours and self._batch_sender.is_alive():
            raise RuntimeError("another thread has batches in flight on this client")
        if not ours or self._socket is None:
            self._drop()
            raise self._failure("the batches in flight were lost to a fork or another thread")

    @contextmanager
    def _connected(self, deadline: float) -> Iterator[Socket]:
        try:
            with without_sigpipe():
                yield self._socket or self._dial(deadline)
        except BaseException as error:
            # After any interruption, a later call could take an earlier one's reply for its own.
            self._drop()
            if isinstance(error, OSError):
                raise self._failure(error) from error
            raise

    def _dial(self, deadline: float) -> Socket:
        socket = Socket(self._host, self._port, self._ca_file, deadline, self._silence_s)
        self._socket, self._unanswered_greetings = socket, 0
        if (given := self._password) is not None:
            if is_path(self._host):
                socket.require_trusted(self._host)
            password = given.read() if isinstance(given, PasswordFile) else given
            socket.send(encode([("AUTH", password)]), deadline)
            checked(outcome_of(read_reply(socket, deadline)))
        naming = ("CLIENT", "SETNAME", self.name.encode(errors="replace"))
        socket.send(encode([naming, ("EV.CLUSTER", *self.cluster)]), deadline)
        read_reply(socket, deadline)  # If this is refused, the call itself will hear why.
        self._stay_with_cluster(read_reply(socket, deadline))
        return socket

    def _stay_with_cluster(self, reply: Any) -> None:
        """Its runs and tokens would mean something else in a cluster that was formed anew."""
        if isinstance(reply, bytes):
            self.cluster = (reply,)
        elif outcome_of(reply).answer.retryable:
            if not self.only_reports:
                checked(reply)
        elif self.cluster:
            checked(reply)

    def _drop(self) -> None:
        self._close_socket()
        self._batch_sizes.clear()

    def _close_socket(self) -> None:
        socket, self._socket = self._socket, None
        if socket is not None:
            socket.close()

    def _failure(self, reason: object) -> ConnectionError:
        where = self._host if is_path(self._host) else f"{self._host}:{self._port}"
        return ConnectionError(f"the gateway at {where}: {reason}")


_LINKS: weakref.WeakSet[Link] = weakref.WeakSet()


def _after_fork() -> None:
    for link in _LINKS:
        link.leave_to_parent()


os.register_at_fork(after_in_child=_after_fork)
