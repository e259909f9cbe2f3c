"""Takes the bytes of fragments, results and names out of a program's objects."""

from __future__ import annotations

import re
from functools import lru_cache
from operator import index
from typing import TYPE_CHECKING, Any, SupportsIndex

if TYPE_CHECKING:
    from typing_extensions import Buffer

# In the formats of PEP 3118. Z begins a complex number, but alone it is a wide string of ctypes.
_FIELD_NAME = re.compile(r":[^:]*:")
_POINTER = re.compile(r"[OP&Xz]|Z(?![efdg])")
_RECORD = re.compile(r"[}sx]$")  # A structure, or a string of bytes.


def word_of(value: object) -> bytes:
    """Not by `str`, which gives an enum's member its name, and any mistaken object a text."""
    if isinstance(value, int):
        return b"%d" % value
    if isinstance(value, str):
        return str.encode(value)
    if isinstance(value, bytes):
        return value
    if isinstance(value, SupportsIndex):  # As NumPy's integers are.
        return b"%d" % index(value)
    raise TypeError(f"a name must be a str, not {type(value).__name__}")


def copy_of(data: Buffer) -> bytes:
    if type(data) is bytes:
        return data
    view = view_of(data)
    # The cast refuses a buffer that isn't contiguous.
    return view.cast("B").tobytes() if view.nbytes else b""


def rows_of(data: Buffer) -> tuple[bytes, int]:
    """A copy in C's order, whatever its layout in memory, with the length of its first axis."""
    view = view_of(data)
    if view.ndim == 0 or (view.ndim == 1 and not _RECORD.search(view.format)):
        raise ValueError(
            f"a block needs a row or a record for each event, but its shape is {view.shape}:"
            " reshape it, or cast a memoryview of it, to (events, the size of each)"
        )
    return view.tobytes(), len(view)


def view_of(data: Buffer) -> memoryview:
    """Raises `TypeError` if it holds pointers, whose targets would not be saved."""
    view = memoryview(data)
    # A view that was cast no longer shows the format of its source.
    source = memoryview(view.obj) if type(data) is memoryview and view.obj is not None else view
    if _has_pointer(view.format, None) or (
        source.nbytes == view.nbytes and _has_pointer(source.format, view.obj.__class__)
    ):
        raise TypeError(
            f"this {type(view.obj).__name__} holds memory addresses, as an array of dtype object"
            " does, and not the data behind them: join that into one flat array, or into bytes"
        )
    return view


@lru_cache(maxsize=256)
def _has_pointer(layout: str, kind: Any) -> bool:
    return bool(_POINTER.search(_FIELD_NAME.sub("", layout))) or any(
        _has_pointer(memoryview(part.__new__(part)).format, part) for part in _ctypes_parts(kind)
    )


def _ctypes_parts(kind: Any) -> list[Any]:
    """The formats of ctypes leave out a union's fields, and packed or inherited ones."""
    if not hasattr(kind, "from_buffer_copy"):
        return []
    if hasattr(kind, "_length_"):
        return [kind._type_]
    return [field[1] for each in kind.__mro__ for field in vars(each).get("_fields_", ())]
