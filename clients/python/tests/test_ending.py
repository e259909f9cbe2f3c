"""A writer in a program that ends without closing it."""

import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from scripted_gateway import saying, scripted_gateway

READOUT = """
import os, sys
def new_writer():
    import evbuf
    return evbuf.Client(port=int(sys.argv[1]), timeout_s=10).writer(1)
def put(writer=None):
    (writer or new_writer()).put(5, 0, b"")
"""

needs_threads_at_exit = unittest.skipIf(
    sys.version_info[:2] == (3, 12), "it starts no thread in an exit function"
)


class EndingTest(unittest.TestCase):
    def assert_loss_is_printed(self, program: str, loss: str = "CONFLICT event 5") -> None:
        with (
            scripted_gateway(saying(b"*1\r\n-CONFLICT\r\n")) as port,
            tempfile.TemporaryDirectory() as folder,
        ):
            script = Path(folder, "readout.py")
            script.write_text(READOUT + program)
            command = [sys.executable, str(script), str(port)]
            ended = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
        self.assertRegex(ended.stderr, loss)

    def test_a_child_that_made_its_writer_while_it_imported(self) -> None:
        self.assert_loss_is_printed("""
import atexit, multiprocessing
def read_out():
    put(WRITER)
    atexit._clear()  # As a child of the fork server does without them up to Python 3.11.
if __name__ == "__main__":
    multiprocessing.set_forkserver_preload([])
    child = multiprocessing.get_context("forkserver").Process(target=read_out)
    child.start()
    child.join()
else:
    WRITER = new_writer()
""")

    def test_a_child_of_a_daemon_thread_keeps_its_writer_until_it_ends(self) -> None:
        self.assert_loss_is_printed("""
import multiprocessing, threading, time
def read_out():
    writer = new_writer()
    time.sleep(0.3)
    put(writer)
def fork():
    child = multiprocessing.get_context("fork").Process(target=read_out)
    child.start()
    child.join()
thread = threading.Thread(target=fork, daemon=True)
thread.start()
thread.join()
""")

    def test_a_child_of_a_pool_that_ends(self) -> None:
        for method in ("fork", "spawn"):
            with self.subTest(method):
                self.assert_loss_is_printed(f"""
import multiprocessing
if __name__ == "__main__":
    with multiprocessing.get_context("{method}").Pool(1) as pool:
        pool.apply(put)
""")

    def test_a_child_that_is_terminated_in_native_code_with_a_threads_writer(self) -> None:
        program = """
import ctypes, multiprocessing, signal, threading
def read_out():
    thread = threading.Thread(target=put)
    thread.start()
    thread.join()
    libc, mutex = ctypes.CDLL(None), ctypes.create_string_buffer(64)
    libc.pthread_mutex_lock(mutex)
    ready.set()
    libc.pthread_mutex_lock(mutex)
context = multiprocessing.get_context("fork")
ready = context.Event()
child = context.Process(target=read_out)
child.start()
ready.wait()
child.terminate()
child.join()
print("ended by", signal.Signals(-child.exitcode).name, file=sys.stderr)
"""
        self.assert_loss_is_printed(program, "(?s)CONFLICT event 5.*ended by SIGTERM")

    def test_a_writer_that_must_dial_when_no_thread_can_start(self) -> None:
        self.assert_loss_is_printed("""
import threading
writer = new_writer()
def refuse(thread):  # As Python 3.12.2 does at exit.
    raise RuntimeError("can't create new thread at interpreter shutdown")
threading.Thread.start = refuse
put(writer)
""")

    @needs_threads_at_exit
    def test_a_writer_that_an_exit_function_makes(self) -> None:
        for program in (
            "import atexit, evbuf; atexit.register(put)",
            "import atexit; atexit.register(put); import evbuf",
            "import atexit, threading; atexit.register(put)",
        ):
            with self.subTest(program):
                self.assert_loss_is_printed(program)

    @needs_threads_at_exit
    def test_an_exit_function_that_is_the_first_to_import_threading(self) -> None:
        self.assert_loss_is_printed("""
import atexit
sys.modules.pop("threading", None)
atexit.register(put)
""")

    @needs_threads_at_exit
    def test_a_thread_of_an_exit_function_that_is_the_first_to_import(self) -> None:
        self.assert_loss_is_printed("""
import atexit, threading
@atexit.register
def put_on_a_thread():
    thread = threading.Thread(target=put)
    thread.start()
    thread.join()
""")

    @unittest.skipIf(sys.version_info < (3, 13), "a forked child runs no exit function")
    def test_a_writer_that_an_exit_function_of_a_child_makes(self) -> None:
        self.assert_loss_is_printed("""
import atexit, evbuf, multiprocessing, time
def read_out():
    writer = new_writer()
    time.sleep(0.3)
    put(writer)
child = multiprocessing.get_context("fork").Process(target=atexit.register, args=[read_out])
child.start()
child.join()
""")

    def test_a_writer_is_refused_once_no_thread_runs(self) -> None:
        program = """
import evbuf
class Readout:
    client = evbuf.Client(port=int(sys.argv[1]))
    def __del__(self):
        self.client.writer(1)
readout = Readout()
"""
        self.assert_loss_is_printed(program, "runs no more threads")

    def test_nothing_waits_for_a_thread_once_none_runs(self) -> None:
        program = """
import evbuf
def triggers(client, log):
    try:
        with client, client.watch_busy(), client.work(print, slots=1):
            yield
    finally:
        try:
            client.fill()
        except (ConnectionError, evbuf.RefusedError):
            log.write("all have ended")
"x".encode("idna")  # Nothing can be imported then.
source = triggers(evbuf.Client(port=int(sys.argv[1]), timeout_s=1), sys.stderr)
next(source)
"""
        self.assert_loss_is_printed(program, "all have ended")
