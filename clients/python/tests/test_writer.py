"""The writer, against a gateway that fails on cue."""

import multiprocessing
import socket
import unittest

from scripted_gateway import Script, saying, scripted_gateway

from evbuf import Answer, Client, Fragment, Outcome, RefusedError


def answering(*replies: bytes) -> Script:
    """Gives each reply to one batch of one fragment, and then hangs up."""

    def script(connection: socket.socket) -> None:
        for reply in replies:
            connection.recv(1 << 16)
            connection.sendall(reply)
        connection.shutdown(socket.SHUT_RDWR)

    return script


class WriterTest(unittest.TestCase):
    def setUp(self) -> None:
        self.reported: list[tuple[Fragment, Answer]] = []

    def report(self, fragment: Fragment, outcome: Outcome) -> None:
        self.reported.append((fragment, outcome.answer))

    def test_a_copy_is_resent_until_its_answer_is_final(self) -> None:
        with scripted_gateway(
            answering(b""),
            saying(b"-ERR max number of clients reached\r\n"),
            answering(
                b"-FULL\r\n",
                b"*1\r\n-FULL OVERLOADED Wait.\r\n",
                b"*1\r\n-UNKNOWN\r\n",
                b"*1\r\n+SAVED\r\n",
                b"*1\r\n-CONFLICT\r\n",
            ),
        ) as port:
            data = bytearray(b"a")
            with Client(port=port).writer(1, on_outcome=self.report) as writer:
                writer.put(1, 0, data)
                data[0] = ord("b")
                writer.flush()
                writer.put(2, 0, data)
        self.assertEqual(
            self.reported, [((1, 0, b"a"), Answer.SAVED), ((2, 0, b"b"), Answer.CONFLICT)]
        )

    def test_without_a_callback_a_refusal_is_raised(self) -> None:
        with (
            scripted_gateway(answering(b"*1\r\n-RUN_CLOSED\r\n")) as port,
            self.assertRaisesRegex(RefusedError, "RUN_CLOSED event 5, subdetector 2"),
            Client(port=port).writer(1) as writer,
        ):
            self.assertRaises(ValueError, writer.put, -1, 0, b"")
            writer.put(5, 2, b"")

    def test_a_silent_gateway_fills_the_buffer_and_leaves_it_in_doubt(self) -> None:
        with scripted_gateway(saying(b"")) as port:
            client = Client(port=port, timeout_s=0.1)
            with client.writer(1, on_outcome=self.report, buffer_bytes=25_000) as writer:
                writer.put(1, 0, bytes(10_000))
                writer.put(2, 0, bytes(10_000))
                self.assertRaisesRegex(RefusedError, "^FULL", writer.put, 3, 0, bytes(10_000))
                self.assertRaisesRegex(RefusedError, "^UNKNOWN 2 fragments", writer.flush)
        self.assertCountEqual(
            [(fragment.event, answer) for fragment, answer in self.reported],
            [(1, Answer.UNKNOWN), (2, Answer.UNKNOWN)],
        )
        self.assertRaisesRegex(RuntimeError, "closed", writer.put, 3, 0, b"")

    def test_a_forked_child_is_refused(self) -> None:
        with scripted_gateway() as port, Client(port=port).writer(1) as writer:
            child = multiprocessing.get_context("fork").Process(
                target=lambda: self.assertRaisesRegex(RuntimeError, "fork", writer.put, 1, 0, b"")
            )
            child.start()
            child.join()
        self.assertEqual(child.exitcode, 0)
