"""Puts a last step before a death by SIGTERM, as `multiprocessing` ends pools and daemons so."""

from __future__ import annotations

import faulthandler
import os
import signal
from collections.abc import Callable

from evbuf._threads import start_daemon

_PIPES: list[tuple[int, int]] = []


def precede_with(step: Callable[[], None]) -> None:
    """Once in a process, and not if the program has its own use for the signal.

    A handler of `signal` would have to be set by the main thread, and would wait for that to leave
    native code. That of `faulthandler` needs neither: it writes to a pipe, which wakes a thread.
    """
    if _PIPES or signal.getsignal(signal.SIGTERM) is not signal.SIG_DFL:
        return
    heard, told = os.pipe()
    _PIPES.append((heard, told))
    os.set_blocking(told, False)
    start_daemon("sigterm", lambda: _await(heard, step))
    faulthandler.register(signal.SIGTERM, told, all_threads=False)


def _await(heard: int, step: Callable[[], None]) -> None:
    os.read(heard, 1)
    step()
    faulthandler.unregister(signal.SIGTERM)
    os.kill(os.getpid(), signal.SIGTERM)


def _leave_to_parent() -> None:
    if not _PIPES:
        return
    faulthandler.unregister(signal.SIGTERM)
    # That has also undone any handler that the program has set since.
    if (own := signal.getsignal(signal.SIGTERM)) not in (None, signal.SIG_DFL):
        signal.signal(signal.SIGTERM, own)
    while _PIPES:
        for end in _PIPES.pop():
            os.close(end)


os.register_at_fork(after_in_child=_leave_to_parent)
