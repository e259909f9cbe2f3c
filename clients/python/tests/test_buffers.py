"""Which buffers may be a fragment or a result."""

import array
import ctypes
import unittest
from typing import Any

import numpy as np
from scripted_gateway import scripted_gateway

from evbuf import Action, Claim, Client

CLAIM = Claim(1, 1, 1, 1, None, [], [], False, "", {})


def record(base: type, field: type, **options: object) -> Any:
    return type("Record", (base,), {"_fields_": [("Pz_O", field)], **options})


def records_of(field: type) -> list[Any]:
    plain = record(ctypes.Structure, field)
    union = record(ctypes.Union, field)
    packed = record(ctypes.Structure, field, _pack_=1, _layout_="ms")
    derived = record(plain, ctypes.c_int)
    return [kind() for kind in (field, plain, union, packed, derived, union * 2)]


class BuffersTest(unittest.TestCase):
    def test_no_call_takes_pointers(self) -> None:
        ragged = np.array([np.arange(3), np.arange(4)], dtype=object)
        hits = np.zeros(2, [("channel", "<u2"), ("samples", object)])
        buffers: list[Any] = [ragged, hits, hits[0], ragged.data[:1], ragged.data.cast("B")]
        for pointer in (
            ctypes.c_void_p,
            ctypes.c_char_p,
            ctypes.c_wchar_p,
            ctypes.py_object,
            ctypes.POINTER(ctypes.c_uint16),
            ctypes.CFUNCTYPE(None),
        ):
            buffers += records_of(pointer)
        with (
            scripted_gateway() as port,
            Client(port=port, timeout_s=0.05) as client,
            client.writer(1) as writer,
        ):
            for data in buffers:
                with self.subTest(type(data)):
                    self.assertRaisesRegex(TypeError, "addresses", Action.keep, CLAIM, "", data)
                    self.assertRaisesRegex(TypeError, "addresses", writer.put, 1, 0, data)
                    self.assertRaisesRegex(TypeError, "addresses", client.put, 1, 1, 0, data)

    def test_plain_data_passes_whatever_its_fields_are_called(self) -> None:
        kinds: list[Any] = ["?", ">u2", "c8", "c16", "G", "S3", "U3", "V3", [("Pz_O", "f4")]]
        buffers: list[Any] = [np.zeros(2, kind) for kind in kinds]
        buffers += [bytearray(b"a"), memoryview(b"ab")[1:], array.array("H", [1])]
        for data in [*buffers, *records_of(ctypes.c_double), *records_of(ctypes.c_char * 4)]:
            with self.subTest(type(data)):
                self.assertEqual(Action.keep(CLAIM, "", data).words[-1], bytes(data))
