"""Closes the writers that are still open when the program ends."""

from __future__ import annotations

import atexit
import functools
import multiprocessing
import os
import sys
import threading
import time
import traceback
import weakref
from collections.abc import Callable

from evbuf import _termination

_CLOSER = "evbuf-closer"
_CLOSER_POLL_S = 0.05

_CLOSES: set[Callable[[], None]] = set()
_PASSED = threading.Event()
_TERMINATED: set[int] = set()  # By process, as a forked child inherits it.
_RETURNED: set[threading.Thread] = set()  # Main threads that only wait for the others.


class _Backstop:
    """Closes the writers that are open after the last exit function, whenever they were made.

    Python never calls what an exit function registers, as when that is the first to import the
    library. But it drops all that was registered just after the last one, while threads still run.
    """

    def __init__(self) -> None:
        _BACKSTOPS.add(self)

    def __del__(self) -> None:
        if _CLOSES:  # A new child of `multiprocessing` drops it too, and has no writer yet.
            _close_all()


_BACKSTOPS: weakref.WeakSet[_Backstop] = weakref.WeakSet()


def register(close: Callable[[], None]) -> None:
    _CLOSES.add(close)
    if not _BACKSTOPS:
        atexit.register(id, _Backstop())  # Any function will do that holds it.
    if _is_child() and not _is_exit_function():
        threading.Thread(target=_close_last, args=[close], name=_CLOSER, daemon=False).start()
        _prepare_child(os.getpid())


def unregister(close: Callable[[], None]) -> None:
    _CLOSES.discard(close)


def has_passed() -> bool:
    """Whether it is too late: the program is ending, and nothing more will be closed."""
    return _PASSED.is_set()


def _is_child() -> bool:
    """Of `multiprocessing`, which names the parent only once the child has imported its modules."""
    importing = getattr(multiprocessing.current_process(), "_inheriting", False)
    return importing or multiprocessing.parent_process() is not None


def _is_exit_function() -> bool:
    return not threading.current_thread().is_alive()


@functools.cache
def _prepare_child(process: int) -> None:
    from multiprocessing import util  # Not earlier, which would move its exit function.

    def add_finalizer(_: object = None) -> None:
        util.Finalize(None, _await_closers, exitpriority=-sys.maxsize)

    def before_termination() -> None:
        _PASSED.set()
        _TERMINATED.add(process)
        closers = _closers()
        while closers & _closers():
            time.sleep(_CLOSER_POLL_S)
        _close_all()

    add_finalizer()
    util.register_after_fork(_PASSED, add_finalizer)  # A child that still imports will drop it.
    _termination.precede_with(before_termination)


def _await_closers() -> None:
    """Python waits for them next, but an exception from a signal handler would end that wait."""
    _RETURNED.add(threading.current_thread())
    while _closers() and not any(map(_delays_exit, threading.enumerate())):
        time.sleep(_CLOSER_POLL_S)


def _closers() -> set[threading.Thread]:
    return {thread for thread in threading.enumerate() if thread.name == _CLOSER}


def _close_last(close: Callable[[], None]) -> None:
    """A child of `multiprocessing` may skip `atexit`, but waits for threads such as this one."""
    while (
        close in _CLOSES
        and os.getpid() not in _TERMINATED
        and any(map(_delays_exit, threading.enumerate()))
    ):
        time.sleep(_CLOSER_POLL_S)
    _close(close)


def _delays_exit(thread: threading.Thread) -> bool:
    # The main thread of a child is a daemon if the thread that forked was one.
    awaited = not thread.daemon or thread is threading.main_thread()
    return awaited and thread.name != _CLOSER and thread not in _RETURNED and thread.is_alive()


def _close(close: Callable[[], None]) -> None:
    try:
        if close in _CLOSES:
            close()
    except BaseException:  # An interrupt too, which must not cost the other writers their turn.
        traceback.print_exc()
    unregister(close)


@atexit.register
def _close_all() -> None:
    """Registered at import, so the program's later exit functions run first, and may put."""
    _PASSED.set()
    for close in _CLOSES.copy():
        _close(close)


os.register_at_fork(after_in_child=_CLOSES.clear)
