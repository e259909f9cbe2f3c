"""The endings that no hook can precede, against the gateway in EVBUF_GATEWAY."""

import subprocess
import sys
import time
import unittest

from evbuf import Client, UnclosedWriter

RUN = 9_000

CHILD = """
import ctypes, faulthandler, multiprocessing, os, resource, signal, sys, time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from operator import methodcaller
from signal import SIGTERM
import evbuf
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
libc, older = ctypes.CDLL(None), ctypes.create_string_buffer(256)
@ctypes.CFUNCTYPE(None, ctypes.c_int)
def drivers_handler(number):
    libc.sigaction(number, older, None)
    getattr(libc, "raise")(number)
def open_driver():
    libc.sigaction(SIGTERM, None, older)
    libc.signal(SIGTERM, drivers_handler)
def pass_on(number, frame):
    signal.signal(number, signal.SIG_DFL)
    terminate()
def terminate():
    signal.raise_signal(SIGTERM)
def terminate_and_exit():  # No bytecode runs between the two, so no other thread can close first.
    sys.setswitchinterval(60)
    steps = [partial(getattr(ctypes.PyDLL(None), "raise"), SIGTERM), partial(os._exit, 0)]
    list(map(methodcaller("__call__"), steps))
def new_writer():
    return evbuf.Client.from_environment(name=sys.argv[2]).writer(int(sys.argv[1]))
def save():
    writer = new_writer()
    writer.put(int(sys.argv[2]), 0, b"")
    writer.flush()
multiprocessing.get_context("fork").Process(target=exec, args=[sys.argv[3], globals()]).start()
"""

ENDINGS = [
    "new_writer(); os._exit(0)",
    "save(); os.abort()",
    "open_driver(); save(); terminate()",
    "signal.signal(SIGTERM, pass_on); save(); terminate()",
    "faulthandler.register(SIGTERM, all_threads=False, chain=True); save(); terminate()",
    "ThreadPoolExecutor().submit(save).result(); terminate()",
    "save(); signal.signal(SIGTERM, signal.SIG_DFL); terminate()",
    "save(); terminate_and_exit()",
]


class UnclosedTest(unittest.TestCase):
    def test_the_summary_names_each_writer_and_its_last_event(self) -> None:
        with Client.from_environment() as client:
            client.open_run(RUN, 1)
            for number, ending in [(99, "save(); terminate()"), *enumerate(ENDINGS)]:
                command = [sys.executable, "-c", CHILD, str(RUN), str(number), ending]
                subprocess.run(command, capture_output=True, timeout=60, check=True)
            deadline = time.monotonic() + 60
            while client.summary(RUN).unclosed < len(ENDINGS) and time.monotonic() < deadline:
                time.sleep(0.1)
            client.close_run(RUN)
            client.discard_run(RUN)
            self.assertCountEqual(
                client.summary(RUN).unclosed_writers,
                [UnclosedWriter(str(number), number or None) for number in range(len(ENDINGS))],
            )
