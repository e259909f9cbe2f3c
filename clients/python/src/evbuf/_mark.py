"""A handler of SIGTERM that only leaves a mark, for a thread to find.

A handler of `signal` would have to be set by the main thread, and would wait for that to leave
native code. This one is a function of the C library, which works on any thread.
"""

from __future__ import annotations

import ctypes
import signal

from evbuf import _sigaction


class Mark:
    """The signal's number in base 64. `l64a` writes that to a static buffer, and takes no lock."""

    def __init__(self) -> None:
        self.action = _sigaction.calling("l64a")
        self._encode = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_long)(self.action.handler)
        self._buffer = ctypes.c_char_p(self._encode(signal.SIGTERM))
        self._marked = self._buffer.value
        self.clear()

    def is_set(self) -> bool:
        return self._buffer.value == self._marked

    def clear(self) -> None:
        self._encode(1)  # For 0, glibc leaves the buffer alone.
