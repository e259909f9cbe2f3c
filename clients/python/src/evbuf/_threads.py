"""The library's threads, and the program's main one."""

from __future__ import annotations

import gc
import sys
import threading
from collections import OrderedDict
from collections.abc import Callable

_SIGNAL_CHECK_S = 0.1
_LONGEST_SLEEP_S = 3600

# The collector's latest phase comes last. A callback in Python would swallow a Ctrl-C.
_phases: OrderedDict[str, None] = OrderedDict(start=None, stop=None)
gc.callbacks.append(_phases.move_to_end)  # type: ignore[arg-type]


def finalizer_waits() -> bool:
    """Any thread may be the one that collects garbage, and others run only if that has to wait."""
    return list(_phases)[-1] == "start"


def start_daemon(name: str, task: Callable[[], object]) -> threading.Thread:
    """Raises `RuntimeError` once no thread can run, where Python before 3.12 would hang."""
    if sys.is_finalizing():
        raise RuntimeError("the interpreter is shutting down, and runs no more threads")
    thread = threading.Thread(target=task, name=f"evbuf-{name}", daemon=True)
    thread.start()
    return thread


def longest_sleep_s() -> float:
    """Only the main thread runs signal handlers, and a signal doesn't always wake it."""
    return _SIGNAL_CHECK_S if on_main_thread() else _LONGEST_SLEEP_S


def on_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()
