"""Puts a last step before a death by SIGTERM, as `multiprocessing` ends pools and daemons so.

A handler of `signal` would have to be set by the main thread, and would wait for that to leave
native code. So the handler is the C library's `sigignore`, which works on any thread. It leaves a
mark in the signal's action, where a thread looks for it.
"""

from __future__ import annotations

import ctypes
import os
import signal
import sys
import time
from collections.abc import Callable

from evbuf._threads import start_daemon

_POLL_S = 0.02
_SA_ONSTACK = 0x08000000
_SA_RESTART = 0x10000000


class _Action(ctypes.Structure):
    """Linux's `struct sigaction`."""

    _fields_ = (
        ("handler", ctypes.c_size_t),
        ("mask", ctypes.c_byte * 128),
        ("flags", ctypes.c_int),
        ("restorer", ctypes.c_size_t),
    )

    def is_mark(self) -> bool:
        """A program that ignores the signal, in Python or by C's `signal`, sets a flag too."""
        return bool(self.handler == signal.SIG_IGN and not self.flags & (_SA_ONSTACK | _SA_RESTART))


def precede_with(step: Callable[[], None]) -> None:
    """Call it once in a process. It does nothing while the program has its own use for SIGTERM."""
    if sys.platform != "linux":
        return
    libc = ctypes.PyDLL(None)
    default = _Action(signal.SIG_DFL)
    marking = _Action(ctypes.cast(libc.sigignore, ctypes.c_void_p).value, flags=_SA_RESTART)

    def swap(new: _Action | None = None) -> _Action:
        old = _Action()
        libc.sigaction(signal.SIGTERM, new and ctypes.byref(new), ctypes.byref(old))
        return old

    if swap().is_mark():  # It was ignored when the program started.
        return

    def replace_default() -> None:
        if swap().handler == default.handler and (old := swap(marking)).handler != default.handler:
            swap(old)  # The program has just set its own.

    def watch() -> None:
        while not swap().is_mark():
            replace_default()
            time.sleep(_POLL_S)
        swap(marking)  # Programs that start meanwhile must not inherit the mark.
        step()
        swap(default)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
        os.kill(os.getpid(), signal.SIGTERM)

    def leave_to_parent() -> None:
        found = swap()
        if (found.handler == marking.handler or found.is_mark()) and swap(default).is_mark():
            os.kill(os.getpid(), signal.SIGTERM)  # It came just after the fork.

    os.register_at_fork(after_in_child=leave_to_parent)
    replace_default()
    start_daemon("sigterm", watch)
