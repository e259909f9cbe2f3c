"""The library's log."""

from __future__ import annotations

import logging
import queue

from evbuf._threads import start_daemon
from evbuf._wakeup import Wakeup

LOG = logging.getLogger("evbuf")

_LAST_LINES_S = 0.5


class BackgroundLog:
    """Logs for a thread that must not wait.

    The log may be stalled, or code that a signal has interrupted may hold its lock.
    """

    def __init__(self) -> None:
        self._lines: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        self._ended = False
        self._changed = Wakeup()
        start_daemon("log", self._write)

    def warn(self, line: str) -> None:
        self._lines.put(line)

    def close(self) -> None:
        """Waits briefly for the lines that are left."""
        self._lines.put(None)
        self._changed.wait_for(lambda: self._ended, _LAST_LINES_S)

    def _write(self) -> None:
        for line in iter(self._lines.get, None):
            LOG.warning("%s", line)
        self._ended = True
        self._changed.notify_all()
