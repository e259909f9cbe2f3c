"""A worker loop for a program that asks for its next event.

The program's calls may come from the main thread, where a signal's handler runs or raises between
any two steps. So they take no lock, and each takes effect in one atomic step. A thread of the
source's own keeps the books.
"""

from __future__ import annotations

import math
import time
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field

from evbuf._loop import Loop, LoopOptions
from evbuf._resp import Command
from evbuf._values import Action, Claim
from evbuf._wakeup import Doorbell

# A ring that an interrupt has cut off is made up for after so long.
_RECHECK_S = 0.5


@dataclass(eq=False)
class _Slot:
    """An event, from its getting a slot until its verdict."""

    key: tuple[int, int, int]
    overdue_at: float
    taken: bool = False
    first: dict[None, _Verdict] = field(default_factory=dict)


@dataclass(eq=False)
class _Verdict:
    slot: _Slot
    action: Action

    def counts(self) -> bool:
        """Whether it is its event's first. All threads agree, whichever asks first."""
        return self.slot.first.setdefault(None, self) is self


class Source(Loop):
    """Runs from its making by `Client.source`. Leaving its scope closes it.

    An event has one of the loop's slots while it waits for `next`, and from then until `done`. Any
    thread or signal handler may call it. A `for` loop over it takes events until it is stopped.
    """

    def __init__(self, options: LoopOptions, lease_s: float, longest_hold_s: float) -> None:
        super().__init__(options)
        # A claim lasts for its lease, however short the longest hold is.
        self._longest_wait_s = min(lease_s, max(lease_s, longest_hold_s) / 2)
        self._slotted: dict[int, _Slot] = {}
        self._untaken: deque[tuple[_Slot, Claim]] = deque()
        self._verdicts: deque[_Verdict] = deque()
        self._stop_asked = self._close_asked = False
        self._paused = False
        self._pause_told: bool | None = None
        self._takers, self._bookkeeper = Doorbell(), Doorbell()
        self._start([self._keep_books])

    def __enter__(self) -> Source:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[Claim]:
        return iter(self.next, None)

    def next(self, wait_ms: float = math.inf) -> Claim | None:
        """Waits for an event that has a slot, and gives None after a stop, or after the wait.

        It raises what stopped the source, as `Worker.wait` does.
        """
        self._refuse_child()
        deadline = time.monotonic() + wait_ms / 1000
        try:
            while not self.stopping:
                if self._paused:
                    self._paused = False
                    self._bookkeeper.ring()
                if (claim := self._take_event()) is not None:
                    return claim
                if not (left_s := deadline - time.monotonic()) > 0:
                    return None
                self._takers.wait(left_s)
            self._raise_failure()
            return None
        finally:
            self._wake_taker()

    def done(self, verdict: Action) -> None:
        """Gives the verdict on an event from `next`. Its outcome goes to `on_outcome`."""
        self._refuse_child()
        if not isinstance(verdict, Action):
            raise TypeError(f"a verdict is an Action, not {type(verdict).__name__}")
        verb, run, event, token, *_ = verdict.words
        if verb == "EV.RENEW":
            raise ValueError("a renewal is no verdict")
        slot = self._slotted.get(int(token))
        if slot and slot.taken and slot.key == (run, event, token):
            self._verdicts.append(given := _Verdict(slot, verdict))
            self._bookkeeper.ring()
            if given.counts():
                return
        raise ValueError(f"event {event!r} has had its verdict, or isn't from this source")

    def stop(self) -> None:
        """Claims no more, and gives back what `next` hasn't given out. Verdicts may follow."""
        self._stop_asked = True
        self._bookkeeper.ring()

    @property
    def stopping(self) -> bool:
        """Whether `next` will give no more."""
        return self._stop_asked or self._stopping

    def close(self) -> None:
        """Stops, releases the events that lack a verdict, and waits as `Worker.wait` does."""
        if self._has_threads():
            self.stop()
            self._close_asked = True
            self._bookkeeper.ring()
            self._wait()

    def _take_event(self) -> Claim | None:
        if self._heartbeat_is_late():
            return None
        with suppress(IndexError):
            if time.monotonic() <= self._untaken[0][0].overdue_at:
                slot, claim = self._untaken.popleft()
                slot.taken = True
                return claim
        return None

    def _wake_taker(self) -> None:
        """One at a time: each wakes the next as it leaves."""
        if self._untaken or self._paused or self.stopping:
            self._takers.ring()

    def _leading_news(self) -> list[Command]:
        """So a pause precedes its give-backs, and no lost or late batch has the last word."""
        if self._pause_told is None:
            return []
        return [("PAUSE",) if self._pause_told else ("RESUME",)]

    def _keep_books(self) -> None:
        while True:
            with self._lock:
                if self._stop_asked and not self._stopping:
                    self._stop()
                closing = self._close_asked and self._stopping
                self._pass_on_verdicts()
                self._offer()
                wait_s = self._give_back_untaken()
                if closing:
                    self._release_taken()
                self._wake_taker()
                if self._ended and not self._slotted:
                    return
            self._bookkeeper.wait(min(wait_s, _RECHECK_S))

    def _on_change(self) -> None:
        self._offer()
        self._wake_taker()
        if self._stopping:
            self._bookkeeper.ring()

    def _offer(self) -> None:
        while self._unstarted and (self._stopping or len(self._slotted) < self._slots):
            claim = self._unstarted.popleft()
            if self._stopping:
                self._give_back(claim)
                continue
            hold = self._holds[claim.token]
            slot = self._slotted[claim.token] = _Slot(hold.key, hold.since + self._longest_wait_s)
            self._untaken.append((slot, claim))

    def _pass_on_verdicts(self) -> None:
        while self._verdicts:
            verdict = self._verdicts.popleft()
            if verdict.counts():
                token = verdict.slot.key[-1]
                del self._slotted[token]
                self._finish(token, verdict.action)

    def _release_taken(self) -> None:
        """As after a handler's failure."""
        for slot in self._slotted.values():
            self._verdicts.append(_Verdict(slot, Action(("EV.RELEASE", *slot.key))))
        self._pass_on_verdicts()

    def _give_back_untaken(self) -> float:
        """Returns how soon the next event can be overdue.

        Another worker may have time for them, and their longest hold must not end here. The program
        may hang, so nothing is claimed until it calls `next` again.
        """
        left_s = self._longest_wait_s
        with suppress(IndexError):  # None is left, or a taker has got the last.
            while (
                self._stopping or (left_s := self._untaken[0][0].overdue_at - time.monotonic()) < 0
            ):
                slot, claim = self._untaken.popleft()
                if not self._stopping and time.monotonic() <= slot.overdue_at:
                    self._untaken.appendleft((slot, claim))  # A taker has got the overdue one.
                    continue
                if not self._stopping:
                    self._paused = True
                del self._slotted[claim.token]
                self._give_back(claim)
                self._offer()
        if self._paused != bool(self._pause_told):
            self._pause_told = not self._pause_told
            self._tell(("ALIVE",))
        return max(left_s, 0)
