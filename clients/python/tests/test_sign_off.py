"""What a gateway that is frozen, or that reaches no cluster, hears of a writer's close."""

import select
import socket
import socketserver
import threading
import unittest

from scripted_gateway import take_name

from evbuf import Client, Outcome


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

    def test_what_is_given_up_reaches_a_gateway_of_another_release_than_its_nodes(self) -> None:
        offers: list[bytes] = []

        class Gateway(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                while commands := self.request.recv(1024):
                    if b"EV.CLUSTER" in commands:
                        self.request.sendall(b"+OK\r\n-NO_MAJORITY upgrade the node\r\n")
                    elif b"EV.OFFER" in commands:
                        offers.append(commands)
                        self.request.sendall(b"*0\r\n")
                    else:
                        self.request.sendall(b"+OK\r\n")

        outcomes: list[Outcome] = []
        with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Gateway) as gateway:
            threading.Thread(target=gateway.serve_forever, daemon=True).start()
            client = Client(port=gateway.server_address[1], timeout_s=1)
            writer = client.writer(7, on_outcome=lambda _, outcome: outcomes.append(outcome))
            writer.put(0, 0, b"hits")
            writer.close()
            gateway.shutdown()
        self.assertIn("upgrade the node", outcomes[0].message)
        self.assertEqual([offer.split()[4::2] for offer in offers], [[b"7", b"0", b"1"]])
