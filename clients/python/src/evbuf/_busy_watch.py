"""The busy signal as a flag in memory, for a trigger that asks before every event."""

from __future__ import annotations

import math
import os
import sys
import time

from evbuf._link import Link
from evbuf._log import BackgroundLog
from evbuf._threads import start_daemon
from evbuf._values import BusySignal, RefusedError
from evbuf._wakeup import Wakeup

POLL_MS = 100
PAUSE_S = 0.1
CLEAR_S = 0.6
"""How long "clear" holds, from when it was asked for. The signal leads by a second."""
SILENCE_S = 1
"""A gateway that is silent for this long is dialled anew."""
_INHERITED = "this watch was made before the fork: make a new one in the child"


def ask_busy(link: Link, wanted: bool, wait_ms: int, run: int | None) -> BusySignal:
    of_run = () if run is None else ("RUN", run)
    change = "RISES" if wanted else "FALLS"
    reply = link.call("EV.BUSY", *of_run, change, wait_ms, wait_s=max(0, wait_ms) / 1000)
    fields = dict(zip(reply[::2], reply[1::2], strict=True))
    busy = bool(fields[b"busy"])
    return BusySignal(busy, fields[b"cause"].decode() if busy else None, fields[b"fill"] / 1000)


class BusyWatch:
    """Follows the signal on a thread and a connection of its own. `Client.watch_busy` makes one.

    It says busy whenever it doesn't know: at first, when its last answer is late, and while the
    gateway or the cluster can't be reached. It then logs why. Any thread or signal handler may call
    it. In a forked child it says busy, and `wait_until_clear` raises.
    """

    def __init__(self, link: Link, run: int | None) -> None:
        link.timeout_s = SILENCE_S
        self._link = link
        self._run = run
        self._process = os.getpid()
        self._clear_until = -math.inf
        self._trouble: str | None = None
        self._failure: RefusedError | None = None
        self._changed = Wakeup()
        self._stopping = False
        self._ended = False
        self._log = BackgroundLog()
        start_daemon("busy", self._follow)

    def __enter__(self) -> BusyWatch:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @property
    def busy(self) -> bool:
        return (
            self._process != os.getpid()
            or sys.is_finalizing()
            or time.monotonic() >= self._clear_until
        )

    @property
    def trouble(self) -> str | None:
        """Why the signal can't be read, if that is what holds it busy."""
        return self._trouble if self._process == os.getpid() else _INHERITED

    def wait_until_clear(self, wait_ms: int) -> bool:
        """False if it is still busy after the wait. Raises the gateway's final refusal."""
        if self._process != os.getpid():
            raise RuntimeError(_INHERITED)
        clear = self._changed.wait_for(lambda: not self.busy or self._failure, wait_ms / 1000)
        if self._failure:
            raise self._failure
        return clear

    def close(self) -> None:
        self._stopping = True
        if self._process == os.getpid():
            self._changed.wait_for(lambda: self._ended)

    def _follow(self) -> None:
        try:
            while not self._failure and not self._stopping:
                self._poll()
                self._changed.notify_all()
                if self._trouble:
                    time.sleep(PAUSE_S)
        finally:
            self._clear_until = -math.inf
            self._link.close()
            self._log.close()
            self._ended = True
            self._changed.notify_all()

    def _poll(self) -> None:
        try:
            asked = time.monotonic()
            busy = ask_busy(self._link, asked < self._clear_until, POLL_MS, self._run).busy
            self._trouble = None
            self._clear_until = -math.inf if busy else asked + CLEAR_S
        except (RefusedError, ConnectionError) as error:
            self._clear_until = -math.inf
            if str(error) != self._trouble:
                self._trouble = str(error)
                self._log.warn(f"the watch says busy, as it can't read the signal: {error}")
            if isinstance(error, RefusedError) and not error.answer.retryable:
                self._failure = error
