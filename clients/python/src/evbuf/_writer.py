"""A readout's buffer, as its callers see it."""

from __future__ import annotations

import contextlib
import math
import os
import sys
import threading
import time
from collections.abc import Iterable, Sequence
from operator import index
from typing import TYPE_CHECKING, SupportsIndex

from evbuf import _exit
from evbuf._buffers import copy_of, rows_of
from evbuf._entries import OVERHEAD_BYTES, Block, Entry, Held
from evbuf._failures import Failures
from evbuf._link import Link
from evbuf._log import LOG, BackgroundLog
from evbuf._resp import type_suffix
from evbuf._sender import OnOutcome, Sender
from evbuf._threads import finalizer_waits, start_daemon
from evbuf._values import Answer, Fragment, RefusedError

if TYPE_CHECKING:
    from typing_extensions import Buffer

__all__ = ["OnOutcome", "Writer"]

_SUBDETECTORS = 4096
_SPARE_DIVISOR = 64  # Room is made for this fraction of the buffer more, so that few puts wait.
_LEAST_FAILURES_KEPT = 1 << 16
_FIRST_DIAL_S = 1.0  # The gateway can record the end only of a writer that it knows.
_HELD_UP_S = 2.5  # An `on_outcome` that takes this long, or a sender so late, is held up.


def _check_key(event: int, subdetector: int) -> None:
    """The gateway would refuse the whole batch that held a wrong one."""
    if not (0 <= event < 1 << 64 and 0 <= subdetector < _SUBDETECTORS):
        raise ValueError(f"no key has event {event} and subdetector {subdetector}")


def _numbers_of(events: SupportsIndex | Iterable[SupportsIndex], rows: int) -> Sequence[int]:
    if not isinstance(events, Iterable):
        return range(index(events), index(events) + rows)
    numbers = list(map(index, events))
    if len(numbers) != rows:
        raise ValueError(f"the block has {rows} rows, but {len(numbers)} event numbers")
    return numbers


class Writer:
    """Holds each fragment until it has a final outcome. `Client.writer` makes one.

    Any thread or signal handler may call it, but neither `on_outcome` nor a forked child may.
    Without `on_outcome`, fragments that end unsaved are listed in a `LostError`.
    """

    def __init__(
        self, link: Link, run: int, on_outcome: OnOutcome | None, buffer_bytes: int
    ) -> None:
        if buffer_bytes < 1:
            raise ValueError(f"buffer_bytes must be 1 or more, not {buffer_bytes}")
        self._timeout_s, self._buffer_bytes = link.timeout_s, buffer_bytes
        self._process = os.getpid()
        # A thread that goes on putting hears of its failures before a buffer's worth has gathered.
        self._failures = Failures(max(_LEAST_FAILURES_KEPT, buffer_bytes // OVERHEAD_BYTES + 1))
        self._sender = Sender(
            link, index(run), on_outcome, self._failures, self._missing_bytes, BackgroundLog()
        )

        # Among callers only, and never held while waiting, so a signal handler may wait.
        self._taking = threading.RLock()
        self._taken = 0
        self._taken_bytes = 0
        self._waiting: list[Held] = []

        self._thread: threading.Thread | None = None
        self._in_child = _exit.is_child()
        self._closer = _exit.Closer(self._close_at_exit, self._count_unsettled)
        self._unattended = _exit.has_passed()
        if _exit.will_be_killed():
            self._unattended = True
            LOG.warning(
                "each put waits for its outcome, as only the main thread can prepare a pool's or"
                " daemon's process for SIGTERM: make the first writer there"
            )
        self._thread = start_daemon("writer", lambda: self._sender.run(self._unattended))
        self._sender.progress.wait_for(lambda: self._sender.has_dialed, _FIRST_DIAL_S)

    def __enter__(self) -> Writer:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def put(self, event: int, subdetector: int, data: Buffer, *, type: str = "") -> None:
        """Copies a fragment into the buffer, and then raises this thread's earlier losses.

        It waits for room. After the timeout it raises `RefusedError` with `FULL`, and the fragment
        was not taken. `type` is the event's trigger type, in a run that has types.
        """
        self._check_caller()
        fragment = Fragment(index(event), index(subdetector), copy_of(data))
        _check_key(fragment.event, fragment.subdetector)
        cost, suffix = len(fragment.data) + OVERHEAD_BYTES, type_suffix(type) if type else b""
        self._add(Entry(fragment, cost, self._failures.own_account(), suffix))

    def put_block(
        self,
        events: SupportsIndex | Iterable[SupportsIndex],
        subdetector: int,
        data: Buffer,
        *,
        type: str = "",
    ) -> None:
        """As a `put` of each row of an array, but far cheaper, and it takes all or none.

        `events` is the first of consecutive events, or has each row's. A row is all that belongs
        to one index of the first axis, in C's order. The block must fit into `buffer_bytes`.
        """
        self._check_caller()
        copy, count = rows_of(data)
        numbers, subdetector = _numbers_of(events, count), index(subdetector)
        if not count:
            return
        _check_key(min(numbers), subdetector)
        _check_key(max(numbers), subdetector)
        account, suffix = self._failures.own_account(), type_suffix(type)
        block = Block(numbers, subdetector, memoryview(copy), len(copy) // count, account, suffix)
        if block.cost > self._buffer_bytes:
            raise ValueError(
                f"a block of {count} fragments needs {block.cost} bytes, but buffer_bytes is"
                f" {self._buffer_bytes}: put fewer events at once"
            )
        self._add(block)

    def _add(self, entry: Held) -> None:
        sender, account = self._sender, entry.account
        if self._in_child:  # Each time, as asyncio may have undone it.
            _exit.guard_child()
        if not self._take(entry):
            self._await_room(entry)
        sender.work.notify_all()
        if sender.give_up_at < math.inf and self._take_back(entry):
            raise RuntimeError("the writer is closed")
        if self._unattended:
            self.flush()
        if account.count and account.count > account.heard[account]:
            self._failures.raise_own()

    def flush(self) -> None:
        """Waits for the outcomes of all that any thread had put before, and raises their losses.

        After the timeout it raises `RefusedError` with `UNKNOWN`, and the writer keeps trying.
        """
        self._check_caller()
        sender, taken = self._sender, self._taken
        sender.work.notify_all()  # An exception from a signal handler may have cut a put short.
        if not sender.progress.wait_for(
            lambda: sender.settled_in_order >= taken or sender.ended, self._timeout_s
        ):
            count = self._count_unsettled()
            raise RefusedError(Answer.UNKNOWN, f"{count} fragments wait: {sender.trouble}")
        self._failures.raise_all()

    def close(self) -> None:
        """Keeps trying until the timeout. Fragments that are left then end in `UNKNOWN`.

        If `on_outcome` or a finalizer holds the writer's thread up, this one sends the rest. If
        `on_outcome` has not heard of them by the timeout, it raises `RefusedError`.
        """
        if self._process != os.getpid():
            return  # The fragments are the parent's to send.
        self._check_caller()
        sender = self._sender
        give_up_at = min(sender.give_up_at, time.monotonic() + self._timeout_s)
        sender.give_up_at = give_up_at
        sender.work.notify_all()
        settled = sender.settled
        while not sender.progress.wait_for(lambda: sender.ended, _HELD_UP_S):
            if sender.settled > settled:
                settled = sender.settled
            elif (sender.reporting or finalizer_waits()) and not sender.has_rescuer:
                sender.rescue(max(give_up_at, time.monotonic() + _HELD_UP_S), _HELD_UP_S)
            elif time.monotonic() >= give_up_at + _HELD_UP_S or sys.is_finalizing():
                self._raise_held_up()
        self._closer.dismiss()
        self._failures.raise_all()

    def _close_at_exit(self) -> None:
        self._failures.skip_raised()
        self.close()

    def _count_unsettled(self) -> int:
        return self._taken - self._sender.settled

    def _raise_held_up(self) -> None:
        try:
            self._failures.raise_all()
        finally:  # With the losses so far as its context.
            raise RefusedError(
                Answer.UNKNOWN,
                f"{self._count_unsettled()} fragments may be unsaved: the writer is held"
                " up, by on_outcome or by a lock of the code that a signal interrupted",
            )

    def _check_caller(self) -> None:
        if self._process != os.getpid():
            raise RuntimeError("this writer was made before the fork: make a new one in the child")
        if self._thread and threading.get_ident() == self._thread.ident and not self._sender.ended:
            raise RuntimeError("on_outcome can't call its own writer")

    def _take(self, entry: Held) -> bool:
        """If it fits beside the put that has waited longest, which smaller ones so can't starve."""
        first = self._waiting[:1]
        reserved_bytes = first[0].cost if first and first[0] is not entry else 0
        sender, count, cost = self._sender, entry.count, entry.cost
        with self._taking:
            if sender.give_up_at < math.inf:
                raise RuntimeError("the writer is closed")
            used_bytes = self._taken_bytes - sender.settled_bytes + reserved_bytes
            if used_bytes and used_bytes + cost > self._buffer_bytes:
                return False
            self._taken += count
            self._taken_bytes += cost
            sender.inbox.append(entry)
        return True

    def _take_back(self, entry: Held) -> bool:
        """After a close, which it may have missed. Whatever the sender has taken, it reports."""
        try:
            self._sender.inbox.remove(entry)
        except ValueError:
            return False
        return True

    def _await_room(self, entry: Held) -> None:
        sender = self._sender

        def take() -> bool:
            sender.work.notify_all()
            return self._take(entry)

        try:
            self._waiting.append(entry)
            if not sender.progress.wait_for(take, self._timeout_s):
                raise RefusedError(Answer.FULL, f"the writer's buffer is full: {sender.trouble}")
        finally:
            with contextlib.suppress(ValueError):
                self._waiting.remove(entry)
            sender.progress.notify_all()

    def _missing_bytes(self) -> int:
        held_bytes = self._taken_bytes - self._sender.settled_bytes
        wanted_bytes = sum(entry.cost for entry in self._waiting.copy())
        missing_bytes = held_bytes + wanted_bytes - self._buffer_bytes
        if not wanted_bytes or missing_bytes <= 0:
            return 0
        return missing_bytes + self._buffer_bytes // _SPARE_DIVISOR
