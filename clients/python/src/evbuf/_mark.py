"""Handlers of SIGTERM that only leave a mark, for a thread to find.

A handler of `signal` would have to be set by the main thread, and would wait for that to leave
native code. These are functions of the C library, which work on any thread.
"""

from __future__ import annotations

import signal

from evbuf import _sigaction
from evbuf._sigaction import SA_ONSTACK, SA_RESTART, libc


class ConcurrencyMark:
    """The signal's number as the concurrency level, which glibc stores and never uses."""

    def __init__(self) -> None:
        self.action = _sigaction.calling("pthread_setconcurrency")

    def is_set(self) -> bool:
        return bool(libc().pthread_getconcurrency() == signal.SIGTERM)

    def clear(self) -> None:
        libc().pthread_setconcurrency(0)


class IgnoredMark:
    """The signal's being ignored. A handler that chains to this one may wipe that out."""

    def __init__(self) -> None:
        self.action = _sigaction.calling("sigignore")
        if self.is_set():  # It was ignored when the program started.
            _sigaction.swap(_sigaction.Action(signal.SIG_IGN, flags=SA_RESTART))

    def is_set(self) -> bool:
        """A program that ignores the signal, in Python or by C's `signal`, sets a flag too."""
        found = _sigaction.current()
        return bool(found.handler == signal.SIG_IGN and not found.flags & (SA_ONSTACK | SA_RESTART))

    def clear(self) -> None:
        _sigaction.swap(self.action)


def choose() -> ConcurrencyMark | IgnoredMark:
    """musl refuses to store a concurrency level."""
    return ConcurrencyMark() if libc().pthread_setconcurrency(1) == 0 else IgnoredMark()
