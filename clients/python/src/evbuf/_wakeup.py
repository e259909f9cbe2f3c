"""Waiting for another thread, in a way that a signal handler can't deadlock."""

from __future__ import annotations

import contextlib
import math
import queue
import sys
import time
from collections.abc import Callable

from evbuf._threads import longest_sleep_s


class Wakeup:
    """A condition without a lock.

    A signal handler runs between any two steps of the main thread. If it waited for a thread that
    needs a lock which those steps hold, neither would ever go on.
    """

    def __init__(self) -> None:
        self._sleepers: set[queue.SimpleQueue[None]] = set()

    def notify_all(self) -> None:
        """Call it after the change."""
        if self._sleepers:
            for sleeper in self._sleepers.copy():
                if sleeper.empty():
                    sleeper.put(None)

    def wait_for(self, holds: Callable[[], object], timeout_s: float = math.inf) -> bool:
        """False if it doesn't hold by the timeout. Once it has held, it isn't asked again."""
        deadline = time.monotonic() + timeout_s
        sleeper: queue.SimpleQueue[None] = queue.SimpleQueue()
        try:
            self._sleepers.add(sleeper)
            while not holds():
                left_s = deadline - time.monotonic()
                if left_s <= 0 or sys.is_finalizing():  # No other thread runs then.
                    return False
                with contextlib.suppress(queue.Empty):
                    sleeper.get(timeout=min(left_s, longest_sleep_s()))
            return True
        finally:
            self._sleepers.discard(sleeper)


class Doorbell:
    """Wakes one waiting thread, or else the next to wait. It takes no lock either."""

    def __init__(self) -> None:
        self._rings: queue.SimpleQueue[None] = queue.SimpleQueue()

    def ring(self) -> None:
        """Call it after the change."""
        if self._rings.empty():
            self._rings.put(None)

    def wait(self, timeout_s: float) -> None:
        """It may return early."""
        with contextlib.suppress(queue.Empty):
            self._rings.get(timeout=min(timeout_s, longest_sleep_s()))
