"""What a writer holds: single fragments, and blocks that stay whole while all goes well."""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace

from evbuf._failures import Account
from evbuf._values import Fragment

BATCH_FRAGMENTS = 512
BATCH_BYTES = 2 << 20
OVERHEAD_BYTES = 256  # What a fragment costs besides its data, so that empty ones count too.


@dataclass(slots=True, eq=False)
class Entry:
    fragment: Fragment
    cost: int
    account: Account
    type_suffix: bytes
    count: int = 1
    number: int = 0
    """Its place among all the writer's fragments, once the sender has taken it."""
    in_doubt: bool = False
    group: str | None = None
    """What it waits for, once the gateway has handed it back: one group, or either of two."""


@dataclass(slots=True, eq=False)
class Block:
    """One subdetector's fragments of one size, end to end. None has been answered."""

    events: Sequence[int]
    subdetector: int
    data: memoryview
    row_bytes: int
    account: Account
    type_suffix: bytes
    number: int = 0
    """That of its first fragment."""
    _parts: Sequence[Held] = field(default=(), init=False)

    @property
    def count(self) -> int:
        return len(self.events)

    @property
    def cost(self) -> int:
        return self.count * (self.row_bytes + OVERHEAD_BYTES)

    @property
    def fits_a_batch(self) -> bool:
        return self.count <= self._batch_rows

    @property
    def _batch_rows(self) -> int:
        return max(1, min(BATCH_FRAGMENTS, BATCH_BYTES // (self.row_bytes + OVERHEAD_BYTES)))

    def rows(self) -> list[memoryview]:
        data, size = self.data, self.row_bytes
        return [data[row * size : (row + 1) * size] for row in range(self.count)]

    def parts(self) -> Sequence[Held]:
        """Blocks that fit a batch, or else its fragments. A rescuer gets the same objects."""
        if not self._parts:
            made = self._as_entries() if self.fits_a_batch else self._as_batches()
            self._parts = self._parts or made
        return self._parts

    def _as_entries(self) -> Sequence[Held]:
        cost, suffix = self.row_bytes + OVERHEAD_BYTES, self.type_suffix
        return [
            Entry(Fragment(event, self.subdetector, row.tobytes()), cost, self.account, suffix)
            for event, row in zip(self.events, self.rows(), strict=True)
        ]

    def _as_batches(self) -> Sequence[Held]:
        rows, size = self._batch_rows, self.row_bytes
        return [
            replace(
                self,
                events=self.events[first : first + rows],
                data=self.data[first * size : (first + rows) * size],
            )
            for first in range(0, self.count, rows)
        ]


Held = Entry | Block


def entries_of(held: Iterable[Held]) -> Iterator[Entry]:
    for each in held:
        if isinstance(each, Block):
            yield from entries_of(each.parts())
        else:
            yield each
