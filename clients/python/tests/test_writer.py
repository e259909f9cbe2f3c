"""The writer, against a gateway that fails on cue."""

import gc
import multiprocessing
import pickle
import socket
import threading
import time
import unittest
from collections.abc import Callable

from scripted_gateway import Script, saying, scripted_gateway

from evbuf import Answer, Client, Fragment, Loss, LostError, Outcome, RefusedError


def answering(*replies: bytes) -> Script:
    """Gives each reply to one batch of one fragment, and then hangs up."""

    def script(connection: socket.socket) -> None:
        for reply in replies:
            connection.recv(1 << 16)
            connection.sendall(reply)
        connection.shutdown(socket.SHUT_RDWR)

    return script


def handing_back(cause: bytes) -> Script:
    """Answers every fragment as if its group had no owner."""
    return answering_each(lambda _: b"-NO_MAJORITY %b 3 ." % cause)


def answering_each(
    reply_to_event: Callable[[int], bytes], commands_seen: list[list[bytes]] | None = None
) -> Script:
    def script(connection: socket.socket) -> None:
        with connection.makefile("rb") as commands:
            while header := commands.readline():
                words = [
                    commands.read(int(commands.readline()[1:]) + 2) for _ in range(int(header[1:]))
                ]
                if commands_seen is not None:
                    commands_seen.append(words)
                replies = [
                    reply_to_event(int(event.partition(b":")[0])) + b"\r\n"
                    for event in words[4::3]
                    if b"OFFER" in words[0]
                ]
                connection.sendall(b"*%d\r\n" % len(replies) + b"".join(replies))

    return script


class WriterTest(unittest.TestCase):
    def setUp(self) -> None:
        self.reported: list[tuple[Fragment, Answer]] = []

    def report(self, fragment: Fragment, outcome: Outcome) -> None:
        self.reported.append((fragment, outcome.answer))

    def test_a_finalizers_close_that_waits_for_the_gateway_lists_each_loss_once(self) -> None:
        refuse = answering_each(lambda _: b"-CONFLICT")
        lost: list[int] = []

        class Readout:
            def __init__(self) -> None:
                self.cycle = self

            def __del__(self) -> None:
                try:
                    writer.close()
                except LostError as error:
                    lost.extend(loss.event for loss in error.losses)

        def refuse_late(connection: socket.socket) -> None:
            deadline = time.monotonic() + 60
            while not writer._sender.has_rescuer and time.monotonic() < deadline:
                time.sleep(0.05)
            refuse(connection)

        with scripted_gateway(refuse_late, refuse) as port:
            writer = Client(port=port, timeout_s=60).writer(1)
            for event in range(3):
                writer.put(event, 0, b"")
            gc.disable()  # Or another thread might collect it.
            self.addCleanup(gc.enable)
            Readout()
            gc.collect()
        self.assertEqual(lost, [0, 1, 2])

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

    def test_a_fragment_that_is_too_late_is_a_loss(self) -> None:
        with scripted_gateway(answering(b"*1\r\n-TOO_LATE\r\n")) as port:
            with self.assertRaises(RefusedError) as loss, Client(port=port).writer(1) as writer:
                writer.put(5, 2, b"")
            self.assertIs(loss.exception.answer, Answer.TOO_LATE)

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

    def test_a_group_that_is_failing_over_gets_only_back_pressure(self) -> None:
        with scripted_gateway(handing_back(b"OWNERLESS")) as port:
            client = Client(port=port, timeout_s=0.3)
            with client.writer(1, on_outcome=self.report, buffer_bytes=1) as writer:
                writer.put(1, 0, b"a")
                self.assertRaisesRegex(RefusedError, "^FULL", writer.put, 2, 0, b"b")
                self.assertEqual(self.reported, [])

    def test_a_stranded_fragment_holds_up_no_other(self) -> None:
        offers: list[int] = []
        saved = threading.Event()

        def reply(event: int) -> bytes:
            offers.append(event)
            if offers.count(2) < 2:
                return b"-NO_MAJORITY OWNERLESS 3 OR 4 ."
            return b"-NO_MAJORITY STOPPED 3 ." if event == 2 else b"+SAVED"

        with (
            scripted_gateway(answering_each(reply)) as port,
            Client(port=port, timeout_s=1).writer(1, on_outcome=lambda *_: saved.set()) as writer,
        ):
            writer.put(1, 0, b"")
            writer.put(2, 0, b"")
            self.assertTrue(saved.wait(20))

    def test_what_is_given_up_after_a_lost_connection_is_in_doubt(self) -> None:
        with scripted_gateway(answering(b""), *[handing_back(b"STOPPED")] * 2) as port:
            writer = Client(port=port, timeout_s=2).writer(1, buffer_bytes=1)
            writer.put(1, 0, b"")
            for event, answer in (1, Answer.UNKNOWN), (2, Answer.NO_MAJORITY):
                with self.assertRaises(LostError) as raised:
                    writer.put(event + 1, 0, b"")
                passed_on = pickle.loads(pickle.dumps(raised.exception))
                self.assertEqual(passed_on.losses, [Loss(event, 0, Outcome(answer, "STOPPED 3 ."))])
            self.assertRaisesRegex(LostError, "^UNKNOWN event 3", writer.close)

    def test_all_that_a_close_gives_up_is_counted(self) -> None:
        seen: list[list[bytes]] = []
        with scripted_gateway(*[answering_each(lambda _: b"-FULL", seen)] * 2) as port:
            writer = Client(port=port, timeout_s=1).writer(1)
            writer.put(1, 0, b"")
            self.assertRaises(LostError, writer.close)
            socket.create_connection(("127.0.0.1", port)).close()  # It may have needed only one.
        self.assertEqual(sum(int(words[3]) for words in seen if b"OFFER" in words[0]), 1)

    def test_what_a_callback_raises_reaches_its_thread_once(self) -> None:
        with (
            scripted_gateway(answering(b"*1\r\n+SAVED\r\n")) as port,
            Client(port=port).writer(1, on_outcome=lambda *_: 1 / 0) as writer,
        ):
            with self.assertRaises(ZeroDivisionError):
                writer.put(1, 0, b"")
                writer.flush()
            writer.flush()

    def test_a_close_ends_although_the_callback_does_not_return(self) -> None:
        go_on = threading.Event()
        with scripted_gateway(answering(b"*1\r\n+SAVED\r\n")) as port:
            writer = Client(port=port, timeout_s=0.2).writer(
                1, on_outcome=lambda *_: go_on.wait(30)
            )
            writer.put(1, 0, b"")
            self.assertRaisesRegex(RefusedError, "^UNKNOWN 1 fragments", writer.close)
            go_on.set()
            writer.close()

    def test_a_forked_child_is_refused(self) -> None:
        with scripted_gateway() as port, Client(port=port).writer(1) as writer:
            child = multiprocessing.get_context("fork").Process(
                target=lambda: self.assertRaisesRegex(RuntimeError, "fork", writer.put, 1, 0, b"")
            )
            child.start()
            child.join()
        self.assertEqual(child.exitcode, 0)
