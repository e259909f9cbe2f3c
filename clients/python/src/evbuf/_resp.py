"""Version 2 of the Redis protocol, and what the gateway's statuses and errors mean."""

from __future__ import annotations

import re
from collections.abc import Iterable, Sequence
from functools import lru_cache
from operator import index
from typing import TYPE_CHECKING, Any

from evbuf._buffers import copy_of, word_of
from evbuf._socket import Socket
from evbuf._values import Answer, Outcome

if TYPE_CHECKING:
    from typing_extensions import Buffer

Command = Sequence[object]
Pieces = list[bytes | memoryview]

_MOST_LINE_BYTES = 64 << 10
_MOST_TYPE_BYTES = 32
_STRING, _INTEGER, _ARRAY, _STATUS, _ERROR = b"$:*+-"
_SUCCESSES = {b"SAVED": Outcome(Answer.SAVED), b"OK": Outcome(Answer.OK)}
_FOREIGN = "the reply is not an evbuf gateway's"

# How a filter's claim of a complete event begins. Any other is read item by item.
_CLAIM_OPENING = re.compile(
    rb"\$3 run :(\d+) \$5 event \$\d+ (\d+) \$5 token :(\d+) \$7 attempt :(\d+) \$10 incomplete "
    rb"\$2 NO \$7 missing \*0 \$8 left-out \*0 \$11 quarantined :0 \$6 stream \$0  ".replace(
        b" ", b"\r\n"
    )
)
_CLAIM_OPENING_ITEMS = 18

# The gateway hangs up after these, and they say nothing about the command.
_CONNECTION_ERRORS = ("ERR max number of clients", "ERR Protocol error")


@lru_cache(maxsize=256)
def type_suffix(name: str) -> bytes:
    """What follows an event's number in a put."""
    word = word_of(name)
    if len(word) > _MOST_TYPE_BYTES:  # The gateway would refuse the whole batch that held it.
        raise ValueError(f"a type's name has up to {_MOST_TYPE_BYTES} characters, not {len(word)}")
    return b":" + word if word else b""


def put_command(
    run: int, fragments: Iterable[tuple[int, int, Buffer]], type_name: str = ""
) -> tuple[bytes, int]:
    """Encoded, with the count of its fragments."""
    pieces: Pieces = []
    suffix, count = type_suffix(type_name), 0
    # Copied one by one, as a generator may fill the same buffer again.
    for event, subdetector, data in fragments:
        add_fragment(pieces, (index(event), index(subdetector), copy_of(data)), suffix)
        count += 1
    return encode_batch(("EV.MPUT", index(run)), count, pieces), count


def encode_batch(start: Command, count: int, pieces: Pieces) -> bytes:
    """A command that ends in so many fragments."""
    opening: Pieces = [b"*%d\r\n" % (len(start) + 3 * count)]
    _add_words(opening, start)
    return b"".join(opening + pieces)


def add_fragment(pieces: Pieces, fragment: tuple[int, int, bytes], suffix: bytes) -> None:
    event, subdetector, data = fragment
    first, second = b"%d%b" % (event, suffix), b"%d" % subdetector
    key = (len(first), first, len(second), second, len(data))
    pieces += (b"$%d\r\n%b\r\n$%d\r\n%b\r\n$%d\r\n" % key, data, b"\r\n")


def add_rows(
    pieces: Pieces, events: Sequence[int], suffix: bytes, subdetector: int, rows: list[memoryview]
) -> None:
    """As `add_fragment` for rows of one size. Leading zeros let all keys share one template."""
    digits, second = len(str(max(events))), b"%d" % subdetector
    rest = b"%b\r\n$%d\r\n%b\r\n$%d\r\n" % (suffix, len(second), second, len(rows[0]))
    template = b"$%d\r\n%%0%dd%b" % (digits + len(suffix), digits, rest.replace(b"%", b"%%"))
    added: Pieces = [b"\r\n"] * (3 * len(rows))
    added[0::3] = map(template.__mod__, events)
    added[1::3] = rows
    pieces += added


def encode(commands: Iterable[Command]) -> bytes:
    pieces: Pieces = []
    for command in commands:
        pieces.append(b"*%d\r\n" % len(command))
        _add_words(pieces, command)
    return b"".join(pieces)


def _add_words(pieces: Pieces, words: Command) -> None:
    for word in words:
        data = word_of(word)
        pieces += (b"$%d\r\n" % len(data), data, b"\r\n")


def read_reply(source: Socket, deadline: float) -> Any:
    return read_replies(source, 1, deadline)[0]


def read_replies(source: Socket, count: int, deadline: float) -> list[Any]:
    """A status or an error is an `Outcome`."""
    try:
        return _read_items(source, count, deadline)
    except (KeyError, ValueError) as error:
        raise ConnectionError(_FOREIGN) from error


def _read_items(source: Socket, count: int, deadline: float) -> list[Any]:
    """In one loop, since a call for each of a claim's 30 items would double the time."""
    data = source.received
    items: list[Any] = []
    if count > _CLAIM_OPENING_ITEMS and (opening := _CLAIM_OPENING.match(data)):
        items = _opening_items(*opening.groups())
        del data[: opening.end()]
    while len(items) < count:
        while (end := data.find(b"\r\n")) < 0:
            if len(data) > _MOST_LINE_BYTES:
                raise ValueError("the line is too long")
            source.receive(deadline)
        kind, text, start = data[0], data[1:end], end + 2
        if kind == _STRING and (size := int(text)) >= 0:
            while len(data) < start + size + 2:
                source.receive(deadline)
            items.append(memoryview(data)[start : start + size].tobytes())
            del data[: start + size + 2]
            continue
        del data[:start]
        if kind == _INTEGER:
            items.append(int(text))
        elif kind == _ARRAY:
            items.append(_read_items(source, size, deadline) if (size := int(text)) > 0 else [])
        elif kind == _STATUS:
            status = bytes(text)
            repeats = _skip_repeats(data, b"+%b\r\n" % status, count - len(items) - 1)
            items += [_SUCCESSES[status]] * (1 + repeats)
        elif kind == _ERROR:
            items.append(_refusal(text.decode(errors="replace")))
        elif kind == _STRING:
            items.append(None)
        else:
            raise ValueError("no reply starts so")
    return items


def _opening_items(run: bytes, event: bytes, token: bytes, attempt: bytes) -> list[Any]:
    return [
        b"run", int(run), b"event", event, b"token", int(token), b"attempt", int(attempt),
        b"incomplete", b"NO", b"missing", [], b"left-out", [], b"quarantined", 0, b"stream", b"",
    ]  # fmt: skip


def _skip_repeats(data: bytearray, line: bytes, most: int) -> int:
    """Counts them. The strides double, so that a mixed batch takes no quadratic time."""
    count, stride = 0, 1
    while (stride := min(stride, most - count)) and data.startswith(line * stride):
        del data[: len(line) * stride]
        count += stride
        stride *= 2
    return count


def outcome_of(reply: Any) -> Outcome:
    if not isinstance(reply, Outcome):
        raise ConnectionError(_FOREIGN)
    return reply


def outcomes_of(reply: Any, size: int) -> list[Outcome]:
    """The refusal of a whole batch is the outcome of each of its fragments."""
    if isinstance(reply, Outcome) and not reply.ok:
        return [reply] * size
    if not isinstance(reply, list) or len(reply) != size:
        raise ConnectionError(_FOREIGN)
    return list(map(outcome_of, reply))


@lru_cache(maxsize=256)  # A writer keeps the outcome of each loss, and most are alike.
def _refusal(text: str) -> Outcome:
    if text.startswith(_CONNECTION_ERRORS):
        raise ConnectionError(text)
    name, _, message = text.partition(" ")
    if name in Answer.__members__:
        return Outcome(Answer[name], message)
    return Outcome(Answer.DENIED if name in ("NOAUTH", "WRONGPASS") else Answer.INVALID, text)
