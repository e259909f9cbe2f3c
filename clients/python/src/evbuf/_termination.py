"""Puts a last step before a death by SIGTERM, as `multiprocessing` ends pools and daemons so.

A handler of `signal` would have to be set by the main thread, and would wait for that to leave
native code. So the handler is the C library's `sigignore`, which works on any thread. It leaves a
mark in the signal's action, where a thread looks for it.

That handler stands for the default action. Python's functions are wrapped so that the program sets
it by asking for the default, sees the default in its place, and can't outrun the step by
`os._exit`. Otherwise it runs on during the step, which may need its threads or its locks.
"""

from __future__ import annotations

import ctypes
import functools
import os
import signal
import sys
import threading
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
    """Call it once in a process. It does nothing while the program has its own use for SIGTERM.

    The step must end with `die_if_terminated`. Several threads may call it.
    """
    if sys.platform == "linux":
        _guard().start(step)


def die_if_terminated() -> None:
    if _guard.cache_info().currsize:
        _guard().die_if_terminated()


class _Guard:
    """A forked child inherits it, and it is idle there until it is started again."""

    def __init__(self) -> None:
        self._libc = ctypes.PyDLL(None)
        sigignore = ctypes.cast(self._libc.sigignore, ctypes.c_void_p).value
        self._marking = _Action(sigignore, flags=_SA_RESTART)
        self._pythons: _Action | None = None  # The action that runs the handlers of `signal`.
        self._guarded = self._terminated = 0  # Process ids.

        # `signal` looks these two up at each call, so names that were imported from it are covered.
        inner = vars(sys.modules["_signal"])
        self._set, self._get = inner["signal"], inner["getsignal"]
        inner.update(signal=self._set_handler, getsignal=self._get_handler)
        self._exit = os._exit
        os.register_at_fork(after_in_child=self._leave_to_parent)

    def start(self, step: Callable[[], None]) -> None:
        if self._swap().is_mark():  # It was ignored when the program started.
            self._swap(_Action(signal.SIG_IGN, flags=_SA_RESTART))
        self._guarded = os.getpid()
        is_default = self._swap().handler == signal.SIG_DFL
        if is_default and threading.current_thread() is threading.main_thread():
            self._set_default()
        self._replace_default()
        start_daemon("sigterm", lambda: self._watch(step))

        def _exit(status: int) -> None:
            if self._has_come():
                step()
            self._exit(status)

        vars(os)["_exit"] = _exit

    def die_if_terminated(self) -> None:
        while self._has_come():  # Another thread may be amid setting a handler.
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
            self._die()
            time.sleep(_POLL_S)

    def _swap(self, new: _Action | None = None) -> _Action:
        old = _Action()
        self._libc.sigaction(signal.SIGTERM, new and ctypes.byref(new), ctypes.byref(old))
        if old.is_mark() and self._is_on():
            self._note()
        return old

    def _is_on(self) -> bool:
        return self._guarded == os.getpid()

    def _note(self, *_: object) -> None:
        self._terminated = os.getpid()

    def _has_come(self) -> bool:
        self._swap()
        return self._terminated == os.getpid()

    def _watch(self, step: Callable[[], None]) -> None:
        while not self._has_come():
            self._replace_default()
            time.sleep(_POLL_S)
        self._swap(self._marking)  # Programs that start meanwhile must not inherit the mark.
        step()

    def _die(self) -> None:
        self._swap(_Action(signal.SIG_DFL))
        self._libc.kill(os.getpid(), signal.SIGTERM)

    def _replace_default(self) -> None:
        """One that is older than the guard, or that native code has set."""
        if self._swap().handler == signal.SIG_DFL:
            old = self._swap(self._marking)
            if old.handler != signal.SIG_DFL:
                self._swap(old)  # The program has just set its own.

    def _set_default(self) -> object:
        """By way of a handler of Python's, so that the action is at no moment the real default."""
        old = self._set(signal.SIGTERM, self._note)
        replaced = self._swap(self._marking)
        self._pythons = self._pythons or (None if replaced.is_mark() else replaced)
        return old

    def _set_handler(self, number: int, handler: object, /) -> object:
        on_main = threading.current_thread() is threading.main_thread()
        if number != signal.SIGTERM or not self._is_on() or not on_main:
            return self._as_seen(self._set(number, handler))
        if self._swap().handler == self._marking.handler and self._get(number) == self._note:
            self._swap(self._pythons)  # Python's own change would wipe out a mark unseen.
        if self._has_come():
            return self._get_handler(number)
        if isinstance(handler, int) and handler == signal.SIG_DFL:
            return self._as_seen(self._set_default())
        return self._as_seen(self._set(number, handler))

    def _get_handler(self, number: int, /) -> object:
        return self._as_seen(self._get(number))

    def _as_seen(self, handler: object) -> object:
        return int(signal.SIG_DFL) if handler == self._note else handler

    def _leave_to_parent(self) -> None:
        if self._guarded:
            self._guarded = 0
            vars(os)["_exit"] = self._exit
            found = self._swap()
            is_ours = found.handler == self._marking.handler or found.is_mark()
            if is_ours and self._swap(_Action(signal.SIG_DFL)).is_mark():
                self._die()  # It came just after the fork.


_guard = functools.cache(_Guard)
