"""Puts a last step before a death by SIGTERM, as `multiprocessing` ends pools and daemons so.

A handler that leaves a mark stands for the default action. Python's functions are wrapped so that
the program sets it by asking for the default, sees the default in its place, and can't outrun the
step by `os._exit`. Otherwise it runs on during the step, which may need its threads or its locks.
"""

from __future__ import annotations

import functools
import os
import signal
import sys
import threading
import time
from collections.abc import Callable

from evbuf import _sigaction
from evbuf._mark import Mark
from evbuf._sigaction import DEFAULT
from evbuf._stack_dump import StackDump
from evbuf._threads import start_daemon

_POLL_S = 0.02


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
        self._mark = Mark()
        self._dump = StackDump(self._mark.action)
        self._guarded = self._terminated = 0  # Process ids.

        # `signal` looks these two up at each call, so names that were imported from it are covered.
        inner = vars(sys.modules["_signal"])
        self._set, self._get = inner["signal"], inner["getsignal"]
        inner.update(signal=self._set_handler, getsignal=self._get_handler)
        self._exit = os._exit
        os.register_at_fork(after_in_child=self._leave_to_parent)

    def start(self, step: Callable[[], None]) -> None:
        self._guarded = os.getpid()
        is_default = _sigaction.current().handler == signal.SIG_DFL
        if is_default and threading.current_thread() is threading.main_thread():
            self._set_default()
        self._dump.take_over()
        _sigaction.replace(DEFAULT, self._mark.action)
        start_daemon("sigterm", lambda: self._watch(step))

        def _exit(status: int) -> None:
            if self._has_come():
                step()
            self._exit(status)

        _exit.__module__, _exit.__qualname__ = "os", "_exit"  # For `pickle`.
        vars(os)["_exit"] = _exit

    def die_if_terminated(self) -> None:
        while self._has_come():  # Another thread may be amid setting a handler.
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
            self._die()
            time.sleep(_POLL_S)

    def _is_on(self) -> bool:
        return self._guarded == os.getpid()

    def _note(self, *_: object) -> None:
        self._terminated = os.getpid()

    def _has_come(self) -> bool:
        if self._is_on() and self._mark.is_set():
            self._note()
            self._mark.clear()  # Processes that start meanwhile must not inherit it.
        return self._terminated == os.getpid()

    def _watch(self, step: Callable[[], None]) -> None:
        while not self._has_come():
            _sigaction.replace(DEFAULT, self._mark.action)  # Native code may have set it.
            time.sleep(_POLL_S)
        self._dump.complete()
        _sigaction.swap(self._mark.action)
        step()

    def _die(self) -> None:
        _sigaction.swap(DEFAULT)
        _sigaction.libc().kill(os.getpid(), signal.SIGTERM)

    def _set_default(self) -> object:
        """By way of a handler of Python's, so that the action is at no moment the real default."""
        old = self._set(signal.SIGTERM, self._note)
        _sigaction.swap(self._mark.action)
        return old

    def _set_handler(self, number: int, handler: object, /) -> object:
        on_main = threading.current_thread() is threading.main_thread()
        if number != signal.SIGTERM or not self._is_on() or not on_main:
            return self._as_seen(self._set(number, handler))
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
            self._dump.hand_back()
            _sigaction.replace(self._mark.action, DEFAULT)
            if self._mark.is_set():
                self._die()  # It came just after the fork.


_guard = functools.cache(_Guard)
