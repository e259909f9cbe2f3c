"""The library's threads, and the program's main one."""

from __future__ import annotations

import sys
import threading
from collections.abc import Callable

_SIGNAL_CHECK_S = 0.1
_LONGEST_SLEEP_S = 3600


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
