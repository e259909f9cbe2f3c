"""Keeps a `faulthandler` on SIGTERM from killing a child before its writers have closed.

It would do so by chaining to the real default, or by crashing: it reads the stacks of running
threads, such as a writer's, without a lock. So its handler dumps only the thread that it
interrupts, and the others follow under the interpreter's lock.
"""

from __future__ import annotations

import contextlib
import faulthandler
import signal
import sys
from faulthandler import register
from typing import IO, Any

from evbuf import _diversion, _sigaction
from evbuf._sigaction import DEFAULT, SA_NODEFER, Action

_STDERR = 2


class StackDump:
    def __init__(self, stand_in: Action) -> None:
        self._stand_in = stand_in
        self._file: IO[Any] | int = _STDERR  # Kept open for its descriptor.
        self._taken_over = self._owes_all_threads = False
        self._real_register = _diversion.copy(register)
        _diversion.divert(register, to=self._register)

    def take_over(self) -> None:
        """Nothing tells the file of one that is already registered, so it gets standard error."""
        self._taken_over = True
        found = _sigaction.current()
        if _unregister():
            self._owes_all_threads = True
            _sigaction.replace(DEFAULT, self._stand_in)
            self._register_again(found, all_threads=False)

    def hand_back(self) -> None:
        self._taken_over = False
        found = _sigaction.current()
        if _unregister():
            _sigaction.replace(self._stand_in, DEFAULT)
            self._register_again(found, self._owes_all_threads)

    def complete(self) -> None:
        """The signal has come."""
        if self._owes_all_threads and _unregister():
            faulthandler.dump_traceback(self._descriptor())

    def _register(
        self,
        signum: int,
        file: IO[Any] | int | None = None,
        all_threads: bool = True,
        chain: bool = False,
    ) -> None:
        file = sys.stderr if file is None else file
        guarded = self._taken_over and signum == signal.SIGTERM
        self._real_register(signum, file, all_threads and not guarded, chain)
        if guarded:
            self._file, self._owes_all_threads = file, all_threads

    def _register_again(self, found: Action, all_threads: bool) -> None:
        """It chains to the action that it finds now, unless its own action shows that it didn't.

        Another may have been set over its own, and that one's flags tell nothing.
        """
        self._real_register(signal.SIGTERM, self._descriptor(), all_threads, chain=True)
        if _sigaction.current().handler == found.handler and not found.flags & SA_NODEFER:
            self._real_register(signal.SIGTERM, self._descriptor(), all_threads, chain=False)
        _sigaction.swap(found)

    def _descriptor(self) -> int:
        with contextlib.suppress(ValueError):  # The file is closed.
            return self._file if isinstance(self._file, int) else self._file.fileno()
        return _STDERR


def _unregister() -> bool:
    """Puts back the action that it had found, and says whether it was registered."""
    return bool(faulthandler.unregister(signal.SIGTERM))  # type: ignore[func-returns-value]
