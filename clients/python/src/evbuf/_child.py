"""Puts a last step before the `os._exit` with which `multiprocessing` ends a forked child.

Up to Python 3.12 no exit function runs there, and an exception from a signal handler skips even the
wait for threads. So the two modules that fork get an `os` of their own.
"""

from __future__ import annotations

import contextlib
import functools
import multiprocessing
import os
import sys
from collections.abc import Callable, Generator
from os import _exit
from types import ModuleType

_FORKERS = ("multiprocessing.popen_fork", "multiprocessing.forkserver")


def is_child() -> bool:
    """Of `multiprocessing`, which names the parent only once the child has imported its modules."""
    importing = getattr(multiprocessing.current_process(), "_inheriting", False)
    return importing or multiprocessing.parent_process() is not None


def precede_exit_with(step: Callable[[], None]) -> None:
    """The step may be called twice."""
    ending = _end_after(step)
    next(ending)
    stand_in = ModuleType("os")
    vars(stand_in).update(__getattr__=functools.partial(getattr, os), _exit=ending.send)
    _give_forkers(stand_in)


def _end_after(step: Callable[[], None]) -> Generator[None, int, None]:
    """A generator resumes inside its `try`.

    A function could be interrupted before that, and the child would run on in its parent's code.
    """
    code: int | None = 1
    try:
        code = yield
        step()
    except GeneratorExit:  # It was dropped unused.
        code = None
    except BaseException:
        step()
    finally:
        if code is not None:
            try:
                _flush_streams()
            finally:
                _exit(code)


def _flush_streams() -> None:
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(Exception):
            stream.flush()


def _give_forkers(module: ModuleType) -> None:
    for name in _FORKERS:
        if name in sys.modules:
            vars(sys.modules[name])["os"] = module


os.register_at_fork(after_in_child=lambda: _give_forkers(os))
