"""What the client makes of a gateway that fails."""

import contextlib
import ctypes
import logging
import math
import signal
import socket
import struct
import threading
import time
import unittest
from collections.abc import Iterator
from unittest import mock

from scripted_gateway import saying, scripted_gateway, take_greetings, take_name

from evbuf import Answer, Client, RefusedError
from evbuf._link import Link

SAVED = b"*1\r\n+SAVED\r\n"


def drop_packets(connection: socket.socket) -> None:
    """Attaches a filter that passes nothing, so nothing is acknowledged any more."""
    attach_filter, return_zero = 26, ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(return_zero))
    connection.setsockopt(socket.SOL_SOCKET, attach_filter, program)


class LinkTest(unittest.TestCase):
    def test_a_watch_says_busy_within_the_signals_lead_if_its_gateway_freezes(self) -> None:
        clear = b"*6\r\n$4\r\nbusy\r\n:0\r\n$5\r\ncause\r\n$4\r\nNONE\r\n$4\r\nfill\r\n:800\r\n"
        freeze, frozen = threading.Event(), threading.Event()

        def answer_until_frozen(connection: socket.socket) -> None:
            while connection.recv(1024) and not freeze.wait(0.01):
                connection.sendall(clear)
            frozen.set()

        with (
            scripted_gateway(answer_until_frozen) as port,
            Client(port=port).watch_busy() as watch,
        ):
            self.assertTrue(watch.wait_until_clear(30_000))
            freeze.set()
            frozen.wait()
            time.sleep(0.7)
            self.assertTrue(watch.busy)

    def test_a_python_that_was_built_for_old_systems_connects(self) -> None:
        with (
            mock.patch.dict(vars(socket)),
            scripted_gateway(saying(SAVED)) as port,
            Client(port=port, timeout_s=10) as client,
        ):
            vars(socket).pop("TCP_USER_TIMEOUT", None)
            with client.writer(1) as writer:  # It raises unless the fragment was saved.
                writer.put(5, 0, b"")

    def test_a_writer_stays_with_a_gateway_that_stops_reading(self) -> None:
        def stall_then_answer(connection: socket.socket) -> None:
            time.sleep(4)
            connection.sendall(b"+OK\r\n")

        with scripted_gateway(stall_then_answer) as port:
            link = Link("127.0.0.1", port, None, None, 60, "writer").another(silence_s=1.5)
            with contextlib.closing(link):
                self.assertEqual(link.call("ECHO", bytes(16 << 20)).answer, Answer.OK)

    def test_an_error_of_the_connection_is_no_fragments_answer(self) -> None:
        for reply in (
            b"-ERR max number of clients reached\r\n",
            b"-ERR Protocol error: bad length\r\n",
            b"HTTP/1.1 400 Bad Request\r\n",
            b"*1\r\n+QUEUED\r\n",
            b"*1\r\n:1\r\n",
            b"*0\r\n",
        ):
            with (
                self.subTest(reply),
                scripted_gateway(saying(reply), saying(SAVED)) as port,
                Client(port=port, timeout_s=5) as client,
            ):
                client.send_batch(1, [(1, 0, b"")])
                self.assertRaises(ConnectionError, client.receive_outcomes)
                client.put(1, 1, 0, b"")

    def test_a_batch_holds_what_a_reused_buffer_held_at_each_yield(self) -> None:
        def fragments() -> Iterator[tuple[int, int, bytearray]]:
            buffer = bytearray(3)
            for event, value in enumerate([b"one", b"two"]):
                buffer[:] = value
                yield event, 0, buffer

        received = bytearray()

        def record(connection: socket.socket) -> None:
            while received.count(b"\r\n") < 17:
                received.extend(connection.recv(1 << 16))
            connection.sendall(b"*2\r\n+SAVED\r\n+SAVED\r\n")

        with scripted_gateway(record) as port, Client(port=port) as client:
            client.put_many(1, fragments())
        self.assertRegex(bytes(received), b"(?s)one.*two")

    def test_a_worker_soon_dials_anew_if_its_gateways_machine_drops_packets(self) -> None:
        with (
            self.assertLogs("evbuf"),
            socket.create_server(("127.0.0.1", 0)) as listener,
            Client(port=listener.getsockname()[1], timeout_s=60) as client,
            client.work(lambda _: None, slots=1, lease_ms=1000),
            listener,
            listener.accept()[0] as first,
        ):
            take_name(first)
            first.recv(1 << 16)
            drop_packets(first)
            listener.settimeout(20)
            listener.accept()[0].close()

    def test_a_worker_dials_anew_although_its_log_is_stalled(self) -> None:
        go_on = threading.Event()
        stalled = logging.Handler()
        stalled.addFilter(lambda _: not go_on.wait())
        logging.getLogger("evbuf").addHandler(stalled)
        self.addCleanup(logging.getLogger("evbuf").removeHandler, stalled)
        with (
            socket.create_server(("127.0.0.1", 0)) as listener,
            Client(port=listener.getsockname()[1]).work(lambda _: None),
            listener,
        ):
            try:
                listener.settimeout(20)
                listener.accept()[0].close()
                with listener.accept()[0] as second:
                    self.assertIn(b"SETNAME", second.recv(1024))
            finally:
                go_on.set()

    def test_a_workers_news_outlast_a_short_break(self) -> None:
        with (
            socket.create_server(("127.0.0.1", 0)) as listener,
            Client(port=listener.getsockname()[1]) as client,
            self.assertLogs("evbuf"),
            self.assertRaisesRegex(RefusedError, "the news"),
            client.work(lambda _: None, slots=1, lease_ms=10_000),
            listener,
            listener.accept()[0] as news,
        ):
            take_name(news)
            news.recv(1 << 16)
            news.sendall(b"*2\r\n:1\r\n:100\r\n")
            news.recv(1 << 16)
            listener.accept()[0].close()
            drop_packets(news)
            time.sleep(3)
            detach_filter = 27
            news.setsockopt(socket.SOL_SOCKET, detach_filter, 0)
            news.sendall(b"-INVALID the news\r\n")

    def test_a_writer_resends_in_time_if_its_gateways_machine_is_reset(self) -> None:
        with (
            self.assertLogs("evbuf"),
            socket.create_server(("127.0.0.1", 0)) as listener,
            Client(port=listener.getsockname()[1], timeout_s=12) as client,
            client.writer(1) as writer,
        ):
            writer.put(1, 0, b"")
            with listener.accept()[0] as first:
                take_name(first)
                take_greetings(first)
                first.recv(1 << 16)
                drop_packets(first)
                listener.settimeout(11)
                with listener.accept()[0] as second:
                    take_name(second)
                    take_greetings(second)
                    second.sendall(SAVED)
                    writer.flush()

    def test_a_lost_connection_raises_no_sigpipe(self) -> None:
        heard = []
        before = signal.signal(signal.SIGPIPE, lambda *_: heard.append("SIGPIPE"))
        self.addCleanup(signal.signal, signal.SIGPIPE, before)
        with (
            socket.create_server(("127.0.0.1", 0)) as listener,
            Client(port=listener.getsockname()[1]) as client,
        ):

            def hang_up_after_a_batch() -> None:
                with listener.accept()[0] as connection:
                    take_name(connection)
                    connection.recv(1 << 16)

            gateway = threading.Thread(target=hang_up_after_a_batch)
            gateway.start()
            client.send_batch(1, [(1, 0, b"")])
            gateway.join()
            with self.assertRaises(ConnectionError):
                while True:
                    client.send_batch(1, [(1, 0, b"")])
        self.assertEqual(heard, [])
        self.assertNotIn(signal.SIGPIPE, signal.pthread_sigmask(signal.SIG_BLOCK, []))

    def test_a_timeout_may_be_endless(self) -> None:
        with (
            scripted_gateway(saying(SAVED)) as port,
            Client(port=port, timeout_s=math.inf) as client,
        ):
            self.assertTrue(client.put_many(1, [(1, 0, b"")])[0].ok)

    def test_overload_is_a_kind_of_full(self) -> None:
        with (
            scripted_gateway(saying(b"-FULL OVERLOADED Wait.\r\n")) as port,
            Client(port=port) as client,
        ):
            [outcome] = client.put_many(1, [(1, 0, b"")])
        self.assertEqual((outcome.answer, outcome.overloaded), (Answer.FULL, True))

    def test_neither_a_trickle_nor_signals_put_off_the_deadline(self) -> None:
        def trickle(connection: socket.socket) -> None:
            connection.sendall(b"$500\r\n")
            for _ in range(502):
                time.sleep(0.02)
                connection.sendall(b"x")

        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
        self.addCleanup(signal.setitimer, signal.ITIMER_REAL, 0)
        for script in (trickle, saying(b"")):
            with scripted_gateway(script) as port, self.assertRaisesRegex(ConnectionError, "timed"):
                Client(port=port, timeout_s=0.2).get(1, 1, 0)

    def test_replies_are_taken_in_while_a_batch_goes_out(self) -> None:
        refusal = b"-FULL " + b"x" * 8000 + b"\r\n"
        with (
            scripted_gateway(saying(b"*4000\r\n" + refusal * 4000)) as port,
            Client(port=port) as client,
        ):
            self.assertEqual(len(client.put_many(1, [(1, 0, bytes(8000))] * 4000)), 4000)
