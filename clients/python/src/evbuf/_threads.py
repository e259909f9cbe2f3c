"""Starts the library's threads."""

from __future__ import annotations

import sys
import threading
from collections.abc import Callable


def start_daemon(name: str, task: Callable[[], object]) -> threading.Thread:
    """Raises `RuntimeError` once no thread can run, where Python before 3.12 would hang."""
    if sys.is_finalizing():
        raise RuntimeError("the interpreter is shutting down, and runs no more threads")
    thread = threading.Thread(target=task, name=f"evbuf-{name}", daemon=True)
    thread.start()
    return thread


def on_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()
