"""The reader's shortcuts apply only to what has arrived, so replies come here in every size."""

import unittest
from typing import Any, cast

from evbuf import Answer, Outcome
from evbuf._resp import read_replies
from evbuf._socket import Socket

OK, SAVED, FULL = Outcome(Answer.OK), Outcome(Answer.SAVED), Outcome(Answer.FULL, "wait")


class Trickle:
    def __init__(self, data: bytes, step: int) -> None:
        self.received = bytearray()
        self._pieces = (data[at : at + step] for at in range(0, len(data), step))

    def receive(self, deadline: float) -> None:
        self.received += next(self._pieces)


def written(reply: Any) -> bytes:
    if isinstance(reply, Outcome):
        name = reply.answer.name
        return (f"+{name}\r\n" if reply.ok else f"-{name} {reply.message}\r\n").encode()
    if isinstance(reply, list):
        return b"*%d\r\n" % len(reply) + b"".join(map(written, reply))
    return b":%d\r\n" % reply if isinstance(reply, int) else b"$%d\r\n%b\r\n" % (len(reply), reply)


def claim(**unusual: object) -> list[Any]:
    key = {"run": 2**32 - 1, "event": b"%d" % (2**64 - 1), "token": 2**63 - 1, "attempt": 12}
    whole = {"incomplete": b"NO", "missing": [], "left-out": [], "quarantined": 0, "stream": b""}
    rest = {"result": b"+OK\r\n", "failed-workers": [5], "fragments": [0, b"\r\n", 1, b""]}
    fields = {**key, **whole, **rest, **unusual}
    return [item for name, value in fields.items() for item in (name.encode(), value)]


class ReadingTest(unittest.TestCase):
    def assert_read_back(self, replies: list[Any]) -> None:
        data = b"".join(map(written, [*replies, OK]))
        for step in range(1, len(data) + 1):
            source = cast(Socket, Trickle(data, step))
            self.assertEqual(read_replies(source, len(replies), 0), replies)
            self.assertEqual(read_replies(source, 1, 0), [OK])

    def test_usual_and_unusual_claims(self) -> None:
        unusual = [claim(incomplete=b"MARKED", missing=[2]), claim(stream=b"mu")]
        self.assert_read_back([[claim(), *unusual, claim(quarantined=1), claim(run=0)]])

    def test_a_row_of_successes_ends_at_a_refusal_and_with_its_array(self) -> None:
        self.assert_read_back([[SAVED] * 6, SAVED, *[OK] * 5, FULL, SAVED, *[OK] * 9])
