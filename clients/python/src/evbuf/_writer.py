"""A readout's buffer: it batches, pipelines and resends on a thread of its own."""

from __future__ import annotations

import atexit
import math
import os
import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from operator import index
from typing import TYPE_CHECKING

from evbuf._link import Link
from evbuf._resp import bytes_of, put_command
from evbuf._values import Answer, Fragment, Outcome, RefusedError

if TYPE_CHECKING:
    from typing_extensions import Buffer

OnOutcome = Callable[[Fragment, Outcome], object]

_SUBDETECTORS = 4096
_OVERHEAD_BYTES = 256  # What a fragment costs besides its data, so that empty ones count too.
_BATCH_FRAGMENTS = 512
_BATCH_BYTES = 2 << 20
_BATCHES_IN_FLIGHT = 8
_FIRST_PAUSE_S = 0.02
_LONGEST_PAUSE_S = 1.0


@dataclass(slots=True)
class _Entry:
    fragment: Fragment
    cost: int
    in_doubt: bool = False


class Writer:
    """Holds each fragment until it has a final outcome. `Client.writer` makes one.

    Any thread may call it, but neither `on_outcome` nor a forked child may.
    """

    def __init__(
        self, link: Link, run: int, on_outcome: OnOutcome | None, buffer_bytes: int
    ) -> None:
        if buffer_bytes < 1:
            raise ValueError(f"buffer_bytes must be 1 or more, not {buffer_bytes}")
        self._link, self._run = link, index(run)
        self._on_outcome, self._buffer_bytes = on_outcome, buffer_bytes
        self._process = os.getpid()

        # Shared, under the condition's lock.
        self._changed = threading.Condition()
        self._unsent: deque[_Entry] = deque()
        self._held_bytes = 0
        self._taken = 0
        self._settled = 0
        self._trouble = "the gateway has not answered yet"
        self._failure: BaseException | None = None
        self._give_up_at = math.inf

        # The sending thread's own.
        self._in_flight: deque[list[_Entry]] = deque()
        self._to_resend: list[_Entry] = []
        self._resend_at = 0.0
        self._dial_at = 0.0
        self._pause_s = _FIRST_PAUSE_S

        self._thread = threading.Thread(target=self._send_all, name="evbuf-writer", daemon=True)
        self._thread.start()
        atexit.register(self.close)

    def __enter__(self) -> Writer:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def put(self, event: int, subdetector: int, data: Buffer) -> None:
        """Copies a fragment into the buffer. If it raises, the fragment was not taken.

        It waits for room, and after the timeout raises `RefusedError` with `FULL`.
        """
        self._check_caller()
        fragment = Fragment(index(event), index(subdetector), bytes(bytes_of(data)))
        # The gateway would refuse the whole batch that held such a key.
        if not (0 <= fragment.event < 1 << 64 and 0 <= fragment.subdetector < _SUBDETECTORS):
            raise ValueError(f"no key has event {event} and subdetector {subdetector}")
        cost = len(fragment.data) + _OVERHEAD_BYTES
        most_held = max(0, self._buffer_bytes - cost)
        with self._changed:
            if self._held_bytes > most_held and not self._changed.wait_for(
                lambda: self._held_bytes <= most_held, self._link.timeout_s
            ):
                raise RefusedError(Answer.FULL, f"the writer's buffer is full: {self._trouble}")
            self._raise_failure()
            if self._give_up_at < math.inf:
                raise RuntimeError("the writer is closed")
            self._unsent.append(_Entry(fragment, cost))
            self._held_bytes += cost
            self._taken += 1
            if len(self._unsent) == 1:
                self._changed.notify_all()

    def flush(self) -> None:
        """Waits until every fragment has its outcome.

        After the timeout it raises `RefusedError` with `UNKNOWN`, and the writer keeps trying.
        """
        self._check_caller()
        with self._changed:
            done = self._changed.wait_for(lambda: not self._held_bytes, self._link.timeout_s)
            self._raise_failure()
            if not done:
                count = self._taken - self._settled
                raise RefusedError(Answer.UNKNOWN, f"{count} fragments wait: {self._trouble}")

    def close(self) -> None:
        """Keeps trying until the timeout. Fragments that are left then end in `UNKNOWN`."""
        if self._process != os.getpid():
            return  # The fragments are the parent's to send.
        self._check_caller()
        atexit.unregister(self.close)
        with self._changed:
            self._give_up_at = min(self._give_up_at, time.monotonic() + self._link.timeout_s)
            self._changed.notify_all()
        self._thread.join()
        with self._changed:
            self._raise_failure()

    def _check_caller(self) -> None:
        if self._process != os.getpid():
            raise RuntimeError("this writer was made before the fork: make a new one in the child")
        if threading.get_ident() == self._thread.ident and self._thread.is_alive():
            raise RuntimeError("on_outcome can't call its own writer")

    def _raise_failure(self) -> None:
        failure, self._failure = self._failure, None
        if failure is not None:
            raise failure

    def _send_all(self) -> None:
        while (batch := self._next_batch()) is not None:
            try:
                if batch:
                    self._in_flight.append(batch)
                    command = put_command(self._run, (each.fragment for each in batch))
                    self._link.send_batch(*command, self._give_up_at)
                else:
                    outcomes = self._link.receive_outcomes(self._give_up_at)
                    self._settle(self._in_flight.popleft(), outcomes)
            except RefusedError as refusal:  # Of the password.
                self._end_flight(Outcome(refusal.answer, refusal.message))
            except Exception as error:
                self._link.close()
                self._end_flight(Outcome(Answer.UNKNOWN, str(error)))
                self._dial_at = self._resend_at
        self._link.close()
        left = [*(each for b in self._in_flight for each in b), *self._to_resend, *self._unsent]
        outcome = Outcome(Answer.UNKNOWN, f"the writer was closed first: {self._trouble}")
        self._report([(each, outcome) for each in left])

    def _next_batch(self) -> list[_Entry] | None:
        """Waits for work: a batch to send, an empty one to receive instead, or None to end."""
        with self._changed:
            while True:
                now = time.monotonic()
                if now >= self._give_up_at or (
                    self._give_up_at < math.inf and not self._held_bytes
                ):
                    return None
                if now >= self._resend_at:
                    # Behind the fresh ones, which may complete the events that fill the cluster.
                    self._unsent += self._to_resend
                    self._to_resend.clear()
                if (
                    self._unsent
                    and now >= self._dial_at
                    and len(self._in_flight) < _BATCHES_IN_FLIGHT
                ):
                    return self._take_batch()
                if self._in_flight:
                    return []
                wake_at = min(self._resend_at if self._to_resend else math.inf, self._give_up_at)
                self._changed.wait(min(wake_at - now, 3600))

    def _take_batch(self) -> list[_Entry]:
        batch = [self._unsent.popleft()]
        room = _BATCH_BYTES - batch[0].cost
        while self._unsent and self._unsent[0].cost <= room and len(batch) < _BATCH_FRAGMENTS:
            room -= self._unsent[0].cost
            batch.append(self._unsent.popleft())
        return batch

    def _end_flight(self, outcome: Outcome) -> None:
        entries = [each for batch in self._in_flight for each in batch]
        self._in_flight.clear()
        self._settle(entries, [outcome] * len(entries))

    def _settle(self, entries: list[_Entry], outcomes: list[Outcome]) -> None:
        ended = []
        for entry, outcome in zip(entries, outcomes, strict=True):
            if outcome.ok:
                self._pause_s = _FIRST_PAUSE_S
                ended.append((entry, outcome))
            elif outcome.answer.retryable:
                self._resend_later(entry, outcome)
            elif entry.in_doubt and outcome.answer is Answer.DENIED:
                ended.append((entry, Outcome(Answer.UNKNOWN, f"DENIED {outcome.message}")))
            else:
                ended.append((entry, outcome))
        self._report(ended)

    def _resend_later(self, entry: _Entry, outcome: Outcome) -> None:
        if not self._to_resend:
            self._resend_at = time.monotonic() + self._pause_s
            self._pause_s = min(2 * self._pause_s, _LONGEST_PAUSE_S)
            with self._changed:
                self._trouble = f"{outcome.answer.name} {outcome.message}"
        entry.in_doubt |= outcome.answer is Answer.UNKNOWN
        self._to_resend.append(entry)

    def _report(self, ended: list[tuple[_Entry, Outcome]]) -> None:
        failure: BaseException | None = None
        for entry, outcome in ended:
            if self._on_outcome is not None:
                try:
                    self._on_outcome(entry.fragment, outcome)
                except BaseException as error:
                    failure = failure or error
            elif not outcome.ok and failure is None:
                key = f"event {entry.fragment.event}, subdetector {entry.fragment.subdetector}"
                failure = RefusedError(outcome.answer, f"{key}: {outcome.message}")
        with self._changed:
            self._failure = self._failure or failure
            self._held_bytes -= sum(entry.cost for entry, _ in ended)
            self._settled += len(ended)
            self._changed.notify_all()
