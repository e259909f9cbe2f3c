"""Diverts the calls of a built-in function, under whatever name a program holds it."""

from __future__ import annotations

import ctypes
from collections.abc import Callable
from ctypes import c_int, c_void_p, py_object, pythonapi
from types import BuiltinFunctionType, ModuleType
from typing import Any

# By a function's calling convention, the one of CPython that has it too and calls its `self`.
_CALLERS = {
    0x03: "PyObject_Call",  # METH_VARARGS | METH_KEYWORDS
    0x82: "PyObject_Vectorcall",  # METH_FASTCALL | METH_KEYWORDS
}


class _Definition(ctypes.Structure):
    """CPython's `PyMethodDef`."""

    _fields_ = (("name", c_void_p), ("code", c_void_p), ("flags", c_int), ("doc", c_void_p))


class _Target(ModuleType):
    """A module, since `pickle` sends a built-in function by name only if its `self` is one."""

    def __init__(self, call: Callable[..., object]) -> None:
        super().__init__(__name__)
        self._call = call

    def __call__(self, *args: Any, **options: Any) -> object:
        return self._call(*args, **options)


def copy(function: Callable[..., Any]) -> Callable[..., Any]:
    """One that goes on doing the same once this one is diverted."""
    if fields := _fields_of(function):
        signature = ctypes.PYFUNCTYPE(py_object, c_void_p, c_void_p, c_void_p)
        function = signature(("PyCFunction_NewEx", pythonapi))(*fields, None)
    return function


def divert(function: Callable[..., Any], to: Callable[..., object]) -> None:
    """For good. A function of an unknown kind stays as it is."""
    if fields := _fields_of(function):
        definition = _Definition.from_buffer_copy(_Definition.from_address(fields[0]))
        definition.code = ctypes.cast(pythonapi[_CALLERS[definition.flags]], c_void_p)
        target = _Target(to)
        for held in (definition, target):
            pythonapi["Py_IncRef"](py_object(held))
        fields[:] = [ctypes.addressof(definition), id(target)]  # One step for other threads.


def _fields_of(function: object) -> ctypes.Array[Any] | None:
    """Its definition and its `self`, with which a `PyCFunctionObject` begins."""
    if not isinstance(function, BuiltinFunctionType):
        return None
    fields: ctypes.Array[Any] = (c_void_p * 2).from_address(id(function) + object.__basicsize__)
    if fields[1] != id(function.__self__):
        return None
    caller = _CALLERS.get(_Definition.from_address(fields[0]).flags)
    return fields if caller and hasattr(pythonapi, caller) else None
