"""A trial: a writer's buffer in shared memory, which another process sends once its program ends.

It saves the buffer after every ending that spares that process. It is not in the product, for the
costs in journal/bugs/odd-endings-of-python-lose-the-buffer.md.
"""

from __future__ import annotations

import mmap
import os
import pickle
import struct
import subprocess
import sys
import tempfile
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from evbuf._values import Fragment

_OFFSET = struct.Struct("Q")
_HEAD_AT, _TAIL_AT, _RING_AT = 0, 8, 16
_RECORD = struct.Struct("=QHI")
_SKIP = 0xFFFF  # In place of a subdetector: the next record is at the ring's start.


class Heir:
    """The program's side. Callers move the head, under their lock, and the sender the tail."""

    def __init__(self, settings: tuple[Any, ...], run: int, buffer_bytes: int) -> None:
        self._size = buffer_bytes + (10 << 20)
        with tempfile.TemporaryFile(dir="/dev/shm") as unnamed:  # Some builds lack `memfd_create`.
            file = os.dup(unnamed.fileno())
        os.ftruncate(file, _RING_AT + self._size + _RECORD.size)
        self._memory = mmap.mmap(file, 0)
        self._head = self._tail = self._settled = 0
        self._ends: deque[int] = deque()
        self._process = subprocess.Popen(
            [sys.executable, "-c", f"from evbuf._heir import inherit; inherit({file})"],
            stdin=subprocess.PIPE,
            bufsize=0,
            pass_fds=[file],
            start_new_session=True,
            env={**os.environ, "PYTHONPATH": str(Path(__file__).parents[1])},
        )
        os.close(file)
        assert self._process.stdin
        self._pipe = self._process.stdin
        self._pipe.write(pickle.dumps((settings, run, self._size)))
        os.register_at_fork(after_in_child=self._pipe.close)

    def add(self, fragment: Fragment) -> bool:
        """False if the ring is full, which one old fragment without an outcome can make it."""
        length = _RECORD.size + len(fragment.data)
        at = self._head % self._size
        skipped = self._size - at if at + length > self._size else 0
        if self._head + skipped + length - self._tail > self._size:
            return False
        if skipped:
            _RECORD.pack_into(self._memory, _RING_AT + at, 0, _SKIP, 0)
            at = 0
        at += _RING_AT
        _RECORD.pack_into(self._memory, at, *fragment[:2], len(fragment.data))
        self._memory[at + _RECORD.size : at + length] = fragment.data
        self._head += skipped + length
        self._ends.append(self._head)
        self._memory[_HEAD_AT:_TAIL_AT] = _OFFSET.pack(self._head)
        return True

    def settle(self, count: int) -> None:
        """So many of the first fragments have their outcomes."""
        tail = self._tail
        for _ in range(count - self._settled):
            tail = self._ends.popleft()
        self._memory[_TAIL_AT:_RING_AT] = _OFFSET.pack(tail)
        self._settled, self._tail = count, tail

    def dismiss(self) -> None:
        self._process.kill()
        self._process.wait()
        self._pipe.close()


def _unsettled(memory: mmap.mmap, size: int) -> Iterator[Fragment]:
    head, tail = struct.unpack_from("QQ", memory)
    while tail < head:
        at = _RING_AT + tail % size
        event, subdetector, length = _RECORD.unpack_from(memory, at)
        if subdetector == _SKIP:
            tail += size - tail % size
        else:
            at += _RECORD.size
            yield Fragment(event, subdetector, memory[at : at + length])
            tail += _RECORD.size + length


def inherit(file: int) -> None:
    """The other process's side. Its input ends with the program."""
    from evbuf._link import Link
    from evbuf._writer import Writer

    settings, run, size = pickle.loads(sys.stdin.buffer.read())
    with Writer(Link(*settings), run, None, size, has_heir=False) as writer:
        for fragment in _unsettled(mmap.mmap(file, 0), size):
            writer.put(*fragment)
