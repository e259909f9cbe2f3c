"""Closes the writers that are still open when the program ends."""

from __future__ import annotations

import atexit
import contextlib
import functools
import multiprocessing.util
import os
import signal
import sys
import threading
import traceback
import weakref
from collections.abc import Callable
from types import FrameType

from evbuf import _termination
from evbuf._threads import on_main_thread, start_daemon
from evbuf._wakeup import Wakeup

_AFTER_PROGRAMS_FINALIZERS = -1000
_EXIT_THREAD = "evbuf-exit"

_PASSED = threading.Event()


class Closer:
    """Closes a writer at the end, on a thread where no signal handler can cut that short.

    The thread starts with the writer, since Python 3.12 starts none at the end.
    """

    def __init__(self, close: Callable[[], None], count_unsettled: Callable[[], int]) -> None:
        self._close, self._count_unsettled = close, count_unsettled
        self._due = self._dismissed = False
        self._changed = Wakeup()
        start_daemon("closer", self._run)
        _CLOSERS.add(self)
        if not _BACKSTOPS:
            atexit.register(id, _Backstop())  # Any function will do that holds it.
        if is_child():
            _register_finalizer(os.getpid())
            guard_child()
            # Finalizers are over. A child that was forked after its parent's runs none at all.
            if multiprocessing.util.is_exiting() and _running_threads():
                _close_after_threads()

    def dismiss(self) -> None:
        """The writer has been closed."""
        self._dismissed = True
        self._changed.notify_all()

    def begin(self) -> None:
        self._due = True
        self._changed.notify_all()

    def wait(self) -> None:
        self._changed.wait_for(lambda: self not in _CLOSERS)

    def abandon(self) -> None:
        if self in _CLOSERS:
            count = self._count_unsettled()
            print(f"evbuf: interrupted, so {count} fragments may be unsaved", file=sys.stderr)
            self._end()

    def _run(self) -> None:
        try:
            self._changed.wait_for(lambda: self._due or self._dismissed)
            if not self._dismissed:
                self._close()
        except BaseException:
            traceback.print_exc()
        finally:
            self._end()

    def _end(self) -> None:
        _CLOSERS.discard(self)
        self._changed.notify_all()


_CLOSERS: set[Closer] = set()


class _Backstop:
    """Closes the writers that are open after the last exit function, whenever they were made.

    Python never calls what an exit function registers, as when that is the first to import the
    library. But it drops all that was registered just after the last one, while threads still run.
    """

    def __init__(self) -> None:
        _BACKSTOPS.add(self)

    def __del__(self) -> None:
        if _CLOSERS:  # A new child of `multiprocessing` drops it too, and has no writer yet.
            _close_all()


_BACKSTOPS: weakref.WeakSet[_Backstop] = weakref.WeakSet()


def has_passed() -> bool:
    """Whether it is too late: the program is ending, and nothing more will be closed."""
    return _PASSED.is_set()


def guard_child() -> None:
    """Has SIGTERM close the writers first, if it would kill at once and this thread can."""
    if on_main_thread() and _termination.has_default_action():
        _termination.precede_with(_close_all)


def will_be_killed() -> bool:
    """Whether `multiprocessing` will end this process by SIGTERM, with nothing closed first."""
    return multiprocessing.current_process().daemon and _termination.has_default_action()


def is_child() -> bool:
    """While it imports its modules, a child has its name but no parent yet."""
    named = multiprocessing.current_process().name != "MainProcess"
    return named or multiprocessing.parent_process() is not None


@functools.cache
def _register_finalizer(process: int) -> None:
    """A forked child runs none of its parent's exit functions, and up to Python 3.12 no others."""

    def register(end: Callable[[], None]) -> None:
        multiprocessing.util.Finalize(None, end, exitpriority=_AFTER_PROGRAMS_FINALIZERS)

    register(_end_child)
    multiprocessing.util.register_after_fork(_end_child, register)  # Its imports' are dropped.


def _end_child() -> None:
    """Up to Python 3.12 it comes before the wait for the child's threads, which may still put."""
    if threading.main_thread().is_alive() and _programs_threads():
        _close_after_threads()
        _close_if_handler_raises()
    else:
        _close_all()


def _close_if_handler_raises() -> None:
    """What the program's handler of SIGTERM raises ends that wait, and the child with it."""
    programs = signal.getsignal(signal.SIGTERM)
    if not callable(programs) or _termination.is_guarded() or not on_main_thread():
        return

    def handle(number: int, frame: FrameType | None) -> None:
        try:
            programs(number, frame)
        except BaseException:
            _close_all()
            raise

    signal.signal(signal.SIGTERM, handle)


def _close_after_threads() -> None:
    def close() -> None:
        while others := _running_threads():
            others[0].join()
        _close_all()

    threading.Thread(target=close, name=_EXIT_THREAD, daemon=False).start()


def _running_threads() -> list[threading.Thread]:
    """Those that the program doesn't end without."""
    return [each for each in (threading.main_thread(), *_programs_threads()) if each.is_alive()]


def _programs_threads() -> list[threading.Thread]:
    """Those that the main thread waits for at its end."""
    others = [each for each in threading.enumerate() if each is not threading.main_thread()]
    return [
        each for each in others if each.is_alive() and not each.daemon and each.name != _EXIT_THREAD
    ]


def _close_own() -> None:
    _PASSED.set()
    closers = _CLOSERS.copy()
    for closer in closers:
        closer.begin()
    if closers and on_main_thread():
        _abandon_on_ctrl_c()
    for closer in closers:
        closer.wait()


# Only one copy of the library in a process hears SIGTERM, so it closes the others' writers too.
_COPIES: list[Callable[[], None]] = vars(sys).setdefault("_evbuf_copies", [])
_COPIES.append(_close_own)


@atexit.register
def _close_all() -> None:
    """Registered at import, so the program's later exit functions run first, and may put.

    Only Ctrl-C ends its wait early, and not what other signals' handlers raise.
    """
    while True:
        try:
            _close_own()
            if _termination.is_terminated():
                for close in _COPIES:
                    close()
                _termination.die_if_terminated()
            return
        except (KeyboardInterrupt, SystemExit):
            pass
        except BaseException:
            traceback.print_exc()


@functools.cache
def _abandon_on_ctrl_c() -> None:
    """The exception alone doesn't tell, as programs have SIGTERM raise it too."""
    programs = signal.getsignal(signal.SIGINT)
    if not callable(programs):
        return

    def handle(number: int, frame: FrameType | None) -> None:
        try:
            programs(number, frame)
        except KeyboardInterrupt:
            for closer in _CLOSERS.copy():
                closer.abandon()
            raise

    with contextlib.suppress(ValueError):  # A thread that first imports `threading` is its main.
        signal.signal(signal.SIGINT, handle)


os.register_at_fork(after_in_child=_CLOSERS.clear)
