"""Closes the writers that are still open when the program ends."""

from __future__ import annotations

import atexit
import multiprocessing
import os
import threading
import time
import traceback
from collections.abc import Callable

_CLOSER = "evbuf-closer"
_CLOSER_POLL_S = 0.05

_CLOSES: set[Callable[[], None]] = set()
_PASSED = threading.Event()


def register(close: Callable[[], None]) -> None:
    _CLOSES.add(close)
    if _is_child():
        threading.Thread(target=_close_last, args=[close], name=_CLOSER, daemon=False).start()


def unregister(close: Callable[[], None]) -> None:
    _CLOSES.discard(close)


def has_passed() -> bool:
    """Whether it is too late: the program is ending, and nothing more will be closed."""
    return _PASSED.is_set()


def _is_child() -> bool:
    """Of `multiprocessing`, which names the parent only once the child has imported its modules."""
    importing = getattr(multiprocessing.current_process(), "_inheriting", False)
    return importing or multiprocessing.parent_process() is not None


def _close_last(close: Callable[[], None]) -> None:
    """A child of `multiprocessing` skips `atexit`, but waits for threads such as this one."""
    while close in _CLOSES and any(map(_delays_exit, threading.enumerate())):
        time.sleep(_CLOSER_POLL_S)
    _close(close)


def _delays_exit(thread: threading.Thread) -> bool:
    # The main thread of a child is a daemon if the thread that forked was one.
    awaited = not thread.daemon or thread is threading.main_thread()
    return awaited and thread.name != _CLOSER and thread.is_alive()


def _close(close: Callable[[], None]) -> None:
    try:
        if close in _CLOSES:
            close()
    except BaseException:  # An interrupt too, which must not cost the other writers their turn.
        traceback.print_exc()
    unregister(close)


@atexit.register
def _close_all() -> None:
    """Registered at import, as what an exit function registers is never called."""
    _PASSED.set()
    for close in _CLOSES.copy():
        _close(close)


if threading.current_thread() is threading.main_thread() and not threading.main_thread().is_alive():
    _PASSED.set()  # An exit function has imported the library.
os.register_at_fork(after_in_child=_CLOSES.clear)
