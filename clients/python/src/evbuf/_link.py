"""One connection to a gateway, with redis-py's errors turned into ours."""

from __future__ import annotations

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import redis

from evbuf._values import Answer, Outcome, RefusedError, StaleTokenError

Command = Sequence[object]

_SUCCESSES = {b"SAVED": Outcome(Answer.SAVED), b"OK": Outcome(Answer.OK)}


def outcome_of(reply: bytes | redis.ResponseError) -> Outcome:
    if isinstance(reply, bytes):
        return _SUCCESSES[reply]
    name, _, message = str(reply).partition(" ")
    if name in Answer.__members__:
        return Outcome(Answer[name], message)
    return Outcome(Answer.INVALID, str(reply))


def _checked(reply: Any) -> Any:
    """The reply, unless it is a refusal."""
    if isinstance(reply, redis.ResponseError):
        answer, message = outcome_of(reply)
        raise (StaleTokenError if answer is Answer.STALE_TOKEN else RefusedError)(answer, message)
    return reply


class Link:
    """Sends commands and receives their replies in order. It dials when used, and again later."""

    def __init__(
        self,
        host: str,
        port: int,
        password: str | None,
        ca_file: str | os.PathLike[str] | None,
        timeout_s: float,
    ) -> None:
        if password is not None and ca_file is None:
            raise ValueError("a password needs a ca_file, so that it isn't sent in the clear")
        settings: dict[str, Any] = {"host": host, "port": port, "socket_timeout": timeout_s}
        self._connection = (
            redis.Connection(**settings)
            if ca_file is None
            else redis.SSLConnection(
                ssl_ca_certs=os.fspath(ca_file),
                ssl_check_hostname=True,
                password=password,
                **settings,
            )
        )
        self._address = f"{host}:{port}"
        self.unanswered = 0

    def call(self, *command: object, wait_s: float = 0) -> Any:
        return _checked(self.call_many([command], wait_s)[0])

    def call_many(self, commands: Sequence[Command], wait_s: float = 0) -> list[Any]:
        if self.unanswered:
            raise RuntimeError("receive the outcomes of the batches in flight first")
        with self._guard():
            self.send(commands)
            if wait_s:
                self._connection.can_read(timeout=wait_s)
            return [self.receive() for _ in commands]

    def send(self, commands: Sequence[Command]) -> None:
        with self._guard():
            # Joined, as redis-py would make two system calls for each array.
            pieces = [piece for each in commands for piece in self._connection.pack_command(*each)]
            self._connection.send_packed_command([b"".join(pieces)])
            self.unanswered += len(commands)

    def receive(self) -> Any:
        """The next reply. A refusal is returned, not raised."""
        if not self.unanswered:
            raise RuntimeError("no batch is in flight")
        with self._guard():
            try:
                reply = self._connection.read_response()
            except redis.ResponseError as refusal:
                reply = refusal
            self.unanswered -= 1
            return reply

    def close(self) -> None:
        self._connection.disconnect()
        self.unanswered = 0

    @contextmanager
    def _guard(self) -> Iterator[None]:
        # After any interruption, a later call could take an earlier one's reply for its own.
        try:
            yield
        except BaseException as error:
            self.close()
            if isinstance(error, redis.AuthenticationError):
                raise RefusedError(Answer.DENIED, str(error)) from error
            if isinstance(error, redis.RedisError):
                raise ConnectionError(f"the gateway at {self._address}: {error}") from error
            raise
