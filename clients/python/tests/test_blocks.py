"""A block keeps the writer's promises for each of its fragments."""

import random
import threading
import unittest
from collections import Counter
from typing import Any

import numpy as np
from scripted_gateway import saying, scripted_gateway
from test_writer import answering, answering_each, handing_back

from evbuf import Answer, Client, Fragment, LostError, Outcome, RefusedError


def offered(seen: list[list[bytes]]) -> list[tuple[bytes, int, bytes]]:
    return [
        (event[:-2].lstrip(b"0") or b"0", int(subdetector), data[:-2])
        for words in seen
        if b"OFFER" in words[0]
        for event, subdetector, data in zip(words[4::3], words[5::3], words[6::3], strict=True)
    ]


def rows(count: int, size: int = 3) -> Any:
    return np.arange(count * size, dtype="<u4").reshape(count, size)


class BlocksTest(unittest.TestCase):
    def test_each_row_is_a_fragment_whatever_the_layout(self) -> None:
        cube = np.arange(4 * 5 * 6, dtype=">u2").reshape(4, 5, 6)
        records = np.array([(1, 2.5), (3, 4.5)], dtype=[("hits", "<u2"), ("energy", "<f8")])
        arrays: list[Any] = [cube, cube[:, 2], cube.T, cube[::-2], records, np.array([b"ab", b"c"])]
        arrays += [rows(1300), rows(3, 0), rows(0), rows(3, 600_000)]
        for array in arrays:
            seen: list[list[bytes]] = []
            with (
                self.subTest(shape=array.shape),
                scripted_gateway(answering_each(lambda _: b"+SAVED", seen)) as port,
            ):
                with Client(port=port).writer(1) as writer:
                    writer.put_block(np.uint64(98), 2, array)
                expected = [
                    (b"%d" % (98 + row), 2, array[row : row + 1].tobytes())
                    for row in range(len(array))
                ]
                self.assertEqual(offered(seen), expected)

    def test_events_may_be_listed_and_have_a_type(self) -> None:
        seen: list[list[bytes]] = []
        with (
            scripted_gateway(answering_each(lambda _: b"+SAVED", seen)) as port,
            Client(port=port).writer(1) as writer,
        ):
            events = np.array([2**64 - 1, 5], dtype="u8")
            writer.put_block(events, 1, memoryview(b"abcd").cast("B", (2, 2)), type="calib")
            writer.put(6, 1, b"e")
        self.assertEqual(
            offered(seen),
            [(b"18446744073709551615:calib", 1, b"ab"), (b"5:calib", 1, b"cd"), (b"6", 1, b"e")],
        )
        self.assertIn(b"18446744073709551615\r\n", seen[-1])  # As the highest saved.

    def test_a_wrong_block_is_refused_whole(self) -> None:
        seen: list[list[bytes]] = []
        with (
            scripted_gateway(answering_each(lambda _: b"+SAVED", seen)) as port,
            Client(port=port).writer(1, buffer_bytes=10_000) as writer,
        ):
            put = writer.put_block
            self.assertRaisesRegex(ValueError, "reshape", put, 1, 0, b"flat")
            self.assertRaisesRegex(ValueError, "no key", put, 2**64 - 1, 0, rows(2))
            self.assertRaisesRegex(ValueError, "no key", put, [1, -1], 0, rows(2))
            self.assertRaisesRegex(ValueError, "no key", put, 1, 4096, rows(2))
            self.assertRaisesRegex(ValueError, "2 rows, but 1", put, [1], 0, rows(2))
            self.assertRaisesRegex(ValueError, "buffer_bytes", put, 1, 0, rows(100))
            self.assertRaisesRegex(TypeError, "addresses", put, 1, 0, rows(2).astype(object))
        self.assertEqual(offered(seen), [])

    def test_each_fragment_is_resent_until_its_own_answer_is_final(self) -> None:
        for listens in False, True:
            with self.subTest(listens=listens):
                self.check_mixed_answers(listens)

    def check_mixed_answers(self, listens: bool) -> None:
        """The array is used again at once, and a flush must wait for the last resend."""
        chance = random.Random(1)
        troubles = [b"-FULL", b"-UNKNOWN", b"-NO_MAJORITY OWNERLESS 3 .", b"-CONFLICT"]
        answers = {event: chance.choices(troubles, k=2) for event in range(700, 1900, 97)}
        conflicts = [event for event, each in answers.items() if b"-CONFLICT" in each]
        seen: list[list[bytes]] = []
        heard: list[tuple[Fragment, Outcome]] = []
        final: Counter[int] = Counter()

        def reply(event: int) -> bytes:
            answer = answers[event].pop() if answers.get(event) else b"+SAVED"
            final[event] += answer in (b"+SAVED", b"-CONFLICT")
            return answer

        whole, array, lost = rows(3000), rows(1500), []
        on_outcome = (lambda *each: heard.append(each)) if listens else None
        with (
            scripted_gateway(answering_each(reply, seen)) as port,
            Client(port=port).writer(1, on_outcome=on_outcome) as writer,
        ):
            for first in 0, 1500, None:
                try:
                    if first is None:
                        writer.flush()
                    else:
                        array[:] = whole[first : first + 1500]
                        writer.put_block(first, 0, array)
                        array[:] = 0
                except LostError as error:
                    lost += [loss.event for loss in error.losses]
            self.assertEqual(final, Counter(range(3000)))
        expected = [(event, 0, whole[event].tobytes()) for event in range(3000)]
        self.assertEqual({(int(key), *rest) for key, *rest in offered(seen)}, set(expected))
        self.assertCountEqual([fragment for fragment, _ in heard], expected if listens else [])
        lost += [fragment.event for fragment, outcome in heard if not outcome.ok]
        self.assertCountEqual(lost, conflicts)

    def test_a_full_buffer_takes_none_and_a_close_lists_and_counts_the_rest(self) -> None:
        with scripted_gateway(saying(b"")) as port:
            writer = Client(port=port, timeout_s=0.2).writer(1, buffer_bytes=2_000_000)
            writer.put_block(0, 0, rows(6000))
            self.assertRaisesRegex(RefusedError, "^FULL", writer.put_block, 6000, 0, rows(6000))
            self.assertRaisesRegex(RefusedError, "^UNKNOWN 6000 fragments", writer.flush)
            with self.assertRaises(LostError) as raised:
                writer.close()
        self.assertEqual(
            [(loss.event, loss.outcome.answer) for loss in raised.exception.losses],
            [(event, Answer.UNKNOWN) for event in range(6000)],
        )
        self.assertEqual(writer._sender._given_up_in_doubt, 6000)

    def test_a_stopped_groups_newest_make_room_and_keep_their_doubt(self) -> None:
        with scripted_gateway(answering(b""), *[handing_back(b"STOPPED")] * 2) as port:
            writer = Client(port=port, timeout_s=2).writer(1, buffer_bytes=10 * 268)
            writer.put_block(0, 0, rows(10))
            with self.assertRaises(LostError) as raised:
                writer.put_block(10, 0, rows(3))
            self.assertRaises(LostError, writer.close)
        self.assertEqual(
            [(loss.event, loss.outcome.answer) for loss in raised.exception.losses],
            [(event, Answer.UNKNOWN) for event in (9, 8, 7, 6)],
        )

    def test_a_close_sends_the_blocks_of_a_thread_that_is_held_up(self) -> None:
        held_up, go_on = threading.Event(), threading.Event()
        rescued: list[list[bytes]] = []

        def hold_up(*_: object) -> None:
            held_up.set()
            go_on.wait(60)

        with scripted_gateway(
            answering(b"*1\r\n+SAVED\r\n"), answering_each(lambda _: b"+SAVED", rescued)
        ) as port:
            writer = Client(port=port, timeout_s=3).writer(1, on_outcome=hold_up)
            writer.put(0, 0, b"")
            self.assertTrue(held_up.wait(60))
            writer.put_block(1, 0, rows(1300))
            self.assertRaisesRegex(RefusedError, "^UNKNOWN 1301 fragments", writer.close)
            go_on.set()
            writer.close()
        self.assertEqual([int(event) for event, *_ in offered(rescued)], list(range(1, 1301)))
