"""Puts a last step before a death by SIGTERM, as `multiprocessing` ends pools and daemons so.

The step has a thread of its own, and the program runs on meanwhile: its main thread may hold a
lock that the step needs, or be in native code, where no handler of Python's runs.
"""

from __future__ import annotations

import contextlib
import os
import re
import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path
from signal import SIG_DFL, SIGTERM

from evbuf._threads import on_main_thread, start_daemon

_MAIN_THREAD_S = 1.0


def has_default_action() -> bool:
    """Only the kernel knows of a handler that native code or `faulthandler` has set."""
    if signal.getsignal(SIGTERM) != SIG_DFL:
        return False
    with contextlib.suppress(OSError):
        masks = re.findall(rb"\nSig(?:Ign|Cgt):\s*(\w+)", Path("/proc/self/status").read_bytes())
        if any(int(mask, 16) >> (SIGTERM - 1) & 1 for mask in masks):
            return False
    return True


def precede_with(step: Callable[[], None]) -> None:
    """Call it on the main thread. The step must end with `die_if_terminated`."""
    global _guard
    _guard = _guard or _Guard(step)
    _guard.arm()


def is_guarded() -> bool:
    return _guard is not None and signal.getsignal(SIGTERM) == _guard.handle


def is_terminated() -> bool:
    return _guard is not None and _guard.terminated


def die_if_terminated() -> None:
    if _guard and _guard.terminated:
        _guard.die()


class _Guard:
    def __init__(self, step: Callable[[], None]) -> None:
        self.terminated = self._dying = False
        self._signals, self._wakeup = os.pipe()
        os.set_blocking(self._wakeup, False)
        start_daemon("sigterm", lambda: self._watch(step))

    def arm(self) -> None:
        programs = signal.set_wakeup_fd(self._wakeup, warn_on_full_buffer=False)
        if programs not in (-1, self._wakeup):
            signal.set_wakeup_fd(programs)
        signal.signal(SIGTERM, self.handle)

    def handle(self, *_: object) -> None:
        self.terminated = True
        if self._dying:
            self.die()
        os.write(self._wakeup, bytes([SIGTERM]))

    def die(self) -> None:
        """Only the main thread can put the default action back, and it may never get to that."""
        self._dying = True
        if on_main_thread():
            signal.signal(SIGTERM, SIG_DFL)
        os.kill(os.getpid(), SIGTERM)
        time.sleep(_MAIN_THREAD_S)
        os._exit(128 + SIGTERM)

    def leave_to_parent(self) -> None:
        if signal.getsignal(SIGTERM) == self.handle:
            signal.signal(SIGTERM, SIG_DFL)
        if (programs := signal.set_wakeup_fd(-1)) != self._wakeup:
            signal.set_wakeup_fd(programs)
        os.close(self._signals)
        os.close(self._wakeup)

    def _watch(self, step: Callable[[], None]) -> None:
        while not self.terminated:
            if SIGTERM in os.read(self._signals, 256) and signal.getsignal(SIGTERM) == self.handle:
                self.terminated = True
        step()


_guard: _Guard | None = None
_forking = threading.local()


def _before_fork() -> None:
    """Holds SIGTERM back, or one for the new process would wake its parent's guard."""
    _forking.mask = signal.pthread_sigmask(signal.SIG_BLOCK, [SIGTERM]) if _guard else None


def _after_fork() -> None:
    if _forking.mask is not None:
        signal.pthread_sigmask(signal.SIG_SETMASK, _forking.mask)


def _after_fork_in_child() -> None:
    global _guard
    inherited, _guard = _guard, None
    try:
        if inherited:
            inherited.leave_to_parent()
    finally:
        _after_fork()


os.register_at_fork(
    before=_before_fork, after_in_parent=_after_fork, after_in_child=_after_fork_in_child
)
