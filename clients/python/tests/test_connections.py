"""Which connections a client opens, and which of them get its password."""

import contextlib
import os
import socket
import tempfile
import unittest
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from evbuf import Claim, Client

CLAIM = mock.Mock(Claim, run=1, event=2, token=3)
NOBODY = 65534


def receive_until(connection: socket.socket, word: bytes) -> bytes:
    connection.settimeout(60)
    received = b""
    while word not in received and (more := connection.recv(1024)):
        received += more
    return received


class ConnectionsTest(unittest.TestCase):
    def test_a_read_overtakes_another_on_a_connection_to_the_same_cluster(self) -> None:
        with contextlib.ExitStack() as stack:
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            listener.settimeout(20)
            client = stack.enter_context(Client(port=listener.getsockname()[1]))
            threads = stack.enter_context(ThreadPoolExecutor())
            reads = []
            for greeting in (b"EV.CLUSTER\r\n", b"EV.CLUSTER\r\n$3\r\nabc\r\n"):
                read = threads.submit(client.read, CLAIM)
                connection = stack.enter_context(listener.accept()[0])
                self.assertTrue(receive_until(connection, greeting).endswith(greeting))
                connection.sendall(b"+OK\r\n$3\r\nabc\r\n")
                receive_until(connection, b"EV.READ")
                reads.append((read, connection))
            for value in (b"b", b"a"):
                read, connection = reads.pop()
                connection.sendall(b"*2\r\n:0\r\n$1\r\n%b\r\n" % value)
                self.assertEqual(read.result(), {0: value})

    def test_its_own_users_socket_gets_the_password_without_tls(self) -> None:
        self.assertIn(b"secret", self.heard_by(os.geteuid(), "/tmp", "closed the connection"))

    @unittest.skipUnless(os.geteuid() == 0, "only root can listen as another user")
    def test_another_users_gets_it_only_where_nobody_else_could_have_made_it(self) -> None:
        self.assertEqual(self.heard_by(NOBODY, "/tmp", "anyone may write to /tmp"), b"")
        self.assertIn(b"secret", self.heard_by(NOBODY, "/run", "closed the connection"))

    @unittest.skipUnless(os.geteuid() == 0, "only root can listen as another user")
    def test_no_link_hides_a_folder_that_anyone_may_write_to(self) -> None:
        for links in (["/run"], ["/run", "/run"]):
            self.assertEqual(self.heard_by(NOBODY, "/tmp", "may write to .*/tmp", links), b"")
            self.assertIn(b"secret", self.heard_by(NOBODY, "/run", "closed the connection", links))
        self.assertEqual(
            self.heard_by(NOBODY, "/run", "may write to .*/tmp", ["/tmp", "/run"]), b""
        )

    def through_links(self, path: Path, parents: Sequence[str]) -> str:
        """The first leads to the socket's folder, and each further one to the socket."""
        for number, parent in enumerate(parents):
            folder = tempfile.TemporaryDirectory(dir=parent)
            self.addCleanup(folder.cleanup)
            link = Path(folder.name, "link")
            link.symlink_to(path if number else Path("../..", *path.parent.parts[1:]))
            path = link if number else link / path.name
        return str(path)

    def heard_by(self, user: int, parent: str, complaint: str, links: Sequence[str] = ()) -> bytes:
        with (
            tempfile.TemporaryDirectory(dir=parent) as folder,
            socket.socket(socket.AF_UNIX) as listener,
            Client(self.through_links(Path(folder, "gateway"), links), password="secret") as client,
            ThreadPoolExecutor() as threads,
        ):
            listener.bind(str(Path(folder, "gateway")))
            own = os.geteuid()
            os.seteuid(user)
            listener.listen()
            os.seteuid(own)
            call = threads.submit(client.fill)
            with listener.accept()[0] as connection:
                heard = receive_until(connection, b"secret\r\n")
            self.assertRaisesRegex(ConnectionError, complaint, call.result)
        return heard
