"""A stand-in for a gateway, for the failures that a real one can't be made to show on cue."""

import contextlib
import socket
import threading
from collections.abc import Callable, Iterator

Script = Callable[[socket.socket], object]

_GREETING = b"EV.WRITER"


@contextlib.contextmanager
def scripted_gateway(*scripts: Script) -> Iterator[int]:
    """Gives its port. Each script serves one connection, until the client hangs up."""

    def serve() -> None:
        for script in scripts:
            with contextlib.suppress(OSError), listener.accept()[0] as connection:
                take_name(connection)
                take_greetings(connection)
                script(connection)
                while commands := connection.recv(1 << 20):
                    connection.sendall(b"+OK\r\n" * commands.count(_GREETING))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        yield listener.getsockname()[1]


def take_name(connection: socket.socket) -> None:
    """Answers the CLIENT SETNAME and EV.CLUSTER that open each connection."""
    command = b""
    while command.count(b"\r\n") < 10 and (more := connection.recv(1024)):
        command += more
    connection.sendall(b"+OK\r\n" * 2)


def take_greetings(connection: socket.socket) -> None:
    """Answers those of a writer, until another command comes."""
    while _GREETING in connection.recv(64, socket.MSG_PEEK):
        connection.recv(1024)
        connection.sendall(b"+OK\r\n")


def saying(replies: bytes) -> Script:
    return lambda connection: connection.sendall(replies)
