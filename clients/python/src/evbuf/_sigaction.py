"""SIGTERM's action as the kernel has it, which native code sets without `signal` knowing."""

from __future__ import annotations

import ctypes
import functools
import signal

SA_RESTART = 0x10000000
SA_NODEFER = 0x40000000


class Action(ctypes.Structure):
    """Linux's `struct sigaction`."""

    _fields_ = (
        ("handler", ctypes.c_size_t),
        ("mask", ctypes.c_byte * 128),
        ("flags", ctypes.c_int),
        ("restorer", ctypes.c_size_t),
    )


DEFAULT = Action(signal.SIG_DFL)


@functools.cache
def libc() -> ctypes.PyDLL:
    return ctypes.PyDLL(None)


def calling(function: str) -> Action:
    """The action whose handler is that function of the C library."""
    return Action(ctypes.cast(libc()[function], ctypes.c_void_p).value, flags=SA_RESTART)


def current() -> Action:
    return swap(None)


def swap(new: Action | None) -> Action:
    old = Action()
    libc().sigaction(signal.SIGTERM, new and ctypes.byref(new), ctypes.byref(old))
    return old


def replace(old: Action, new: Action) -> None:
    """Does nothing if the handler is another."""
    if current().handler == old.handler:
        found = swap(new)
        if found.handler != old.handler:
            swap(found)  # It has just changed.
