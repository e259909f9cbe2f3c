"""What a gateway finds in its sockets, of a writer that closed while it was frozen."""

import select
import socket
import unittest

from scripted_gateway import take_name

from evbuf import Client


class SignOffTest(unittest.TestCase):
    def test_a_close_reaches_a_gateway_that_owes_an_answer(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            writer = Client(port=listener.getsockname()[1], timeout_s=9).writer(1)
            connections = [listener.accept()[0]]
            take_name(connections[0])
            received = connections[0].recv(1024)  # The greeting.
            writer.close()
            while select.select([listener], [], [], 0)[0]:
                connections.append(listener.accept()[0])
        for connection in connections:
            with connection, connection.makefile("rb") as rest:
                received += rest.read()
        self.assertIn(b"CLOSED", received)
