"""A writer in a program that ends without closing it."""

import socket
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

from scripted_gateway import scripted_gateway

READOUT = """
import os, sys
def new_writer():
    import evbuf
    return evbuf.Client(port=int(sys.argv[1]), timeout_s=10).writer(1)
def put(writer=None):
    (writer or new_writer()).put(5, 0, b"")
"""

TERMINATED = """
import ctypes, multiprocessing, signal, threading, time
context = multiprocessing.get_context("fork")
ready = context.Event()
def terminate(read_out, after_s=0):
    child = context.Process(target=read_out)
    child.start()
    ready.wait(20)
    time.sleep(after_s)
    child.terminate()
    child.join()
    print("ended with", child.exitcode, file=sys.stderr)
"""

DRIVER = """
import faulthandler
libc, older = ctypes.CDLL(None), ctypes.create_string_buffer(256)
@ctypes.CFUNCTYPE(None, ctypes.c_int)
def pass_on(number):
    libc.sigaction(number, older, None)
    getattr(libc, "raise")(number)
def read_out():
    libc.sigaction(signal.SIGTERM, None, older)
    libc.signal(signal.SIGTERM, pass_on)
    put()
    signal.raise_signal(signal.SIGTERM)
    time.sleep(20)
def open_driver_after(step):
    child = context.Process(target=lambda: (step(), read_out()))
    child.start()
    child.join()
    print("ended with", child.exitcode, file=sys.stderr)
"""

needs_threads_at_exit = unittest.skipIf(
    sys.version_info[:2] == (3, 12), "it starts no thread in an exit function"
)


class EndingTest(unittest.TestCase):
    def assert_loss_is_printed(
        self, program: str, loss: str = "CONFLICT event 5", delay_s: float = 0
    ) -> None:
        def refuse(connection: socket.socket) -> None:
            time.sleep(delay_s)
            connection.sendall(b"*1\r\n-CONFLICT\r\n")

        with (
            scripted_gateway(refuse) as port,
            tempfile.TemporaryDirectory() as folder,
        ):
            script = Path(folder, "readout.py")
            script.write_text(READOUT + program)
            command = [sys.executable, str(script), str(port)]
            ended = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
        self.assertRegex(ended.stderr, loss)

    def assert_child_closes(
        self, program: str, printed: str = "CONFLICT event 5.*ended with -15"
    ) -> None:
        self.assert_loss_is_printed(TERMINATED + program, "(?s)" + printed, delay_s=1)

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

    def test_a_child_of_a_process_that_is_past_its_finalizers(self) -> None:
        self.assert_child_closes(
            """
import atexit, multiprocessing.util
def read_out():
    writer = new_writer()
    time.sleep(0.3)
    put(writer)
    atexit._clear()  # Up to Python 3.11, a forked child runs none.
multiprocessing.util._exit_function()  # As a child that returns does before its threads end.
child = context.Process(target=read_out)
child.start()
child.join()
""",
            "CONFLICT event 5",
        )

    def test_a_child_with_writers_from_two_copies_of_the_library(self) -> None:
        program = """
def read_out():
    first = new_writer()
    for name in [name for name in sys.modules if name.startswith("evbuf")]:
        del sys.modules[name]
    new_writer().close()
    put(first)
child = context.Process(target=read_out)
child.start()
child.join()
print("ended with", child.exitcode, file=sys.stderr)
"""
        self.assert_child_closes(program, "CONFLICT event 5.*ended with 0")

    def test_a_later_copy_of_the_library_leaves_the_writer_to_exit_functions(self) -> None:
        self.assert_loss_is_printed("""
import atexit
atexit.register(put, new_writer())
for name in [name for name in sys.modules if name.startswith("evbuf")]:
    del sys.modules[name]
import evbuf
""")

    def test_a_terminated_child_whose_second_copy_has_the_fragment(self) -> None:
        self.assert_child_closes("""
def read_out():
    import evbuf
    evbuf.Client(port=1).writer(1).close()  # The scripted gateway takes only one connection.
    for name in [name for name in sys.modules if name.startswith("evbuf")]:
        del sys.modules[name]
    put()
    ready.set()
    time.sleep(20)
terminate(read_out)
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

    def test_a_child_of_a_pool_whose_threads_make_its_writers(self) -> None:
        self.assert_loss_is_printed(
            """
import multiprocessing, threading
def put_on_a_thread():
    thread = threading.Thread(target=put)
    thread.start()
    thread.join()
with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply(put_on_a_thread)
""",
            "(?s)each put waits.*CONFLICT event 5",
            delay_s=1,
        )

    def test_a_child_whose_thread_puts_after_its_target_has_returned(self) -> None:
        for writer in ("new_writer()", "None"):
            program = f"""
import evbuf, multiprocessing, threading
def read_out():
    threading.Timer(0.3, put, [{writer}]).start()
multiprocessing.get_context("fork").Process(target=read_out).start()
"""
            with self.subTest(writer):
                self.assert_loss_is_printed(program, delay_s=1)

    def test_a_child_that_puts_after_the_default_action_was_restored(self) -> None:
        self.assert_child_closes("""
def read_out():
    writer = new_writer()
    signal.signal(signal.SIGTERM, signal.SIG_DFL)  # As asyncio does, with the next line.
    signal.set_wakeup_fd(-1)
    put(writer)
    ready.set()
    time.sleep(20)
terminate(read_out)
""")

    def test_so_does_one_whose_writer_has_not_yet_taken_the_put_before(self) -> None:
        self.assert_child_closes(
            """
import evbuf, socket
def read_out():
    silent = socket.create_server(("127.0.0.1", 0))
    writer = evbuf.Client(port=silent.getsockname()[1], timeout_s=3).writer(1)
    writer.put(4, 0, b"")
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    put(writer)
    ready.set()
    time.sleep(20)
terminate(read_out)
""",
            "UNKNOWN.*ended with -15",
        )

    def test_a_childs_interpreter_and_c_library_stay_as_they_were(self) -> None:
        self.assert_child_closes("""
import _signal, faulthandler
def parts():
    forker = sys.modules["multiprocessing.popen_fork"]
    return os._exit, _signal.signal, faulthandler.register.__self__, forker.os
def read_out():
    before = parts()
    writer = new_writer()
    try:
        ctypes.CDLL(None).l64a(signal.SIGTERM)
        time.sleep(0.3)
        assert parts() == before
        put(writer)
    finally:
        ready.set()
    time.sleep(20)
terminate(read_out)
""")

    def test_a_child_that_is_terminated_in_native_code(self) -> None:
        self.assert_child_closes(
            """
def read_out():
    put()
    libc, mutex = ctypes.CDLL(None), ctypes.create_string_buffer(64)
    libc.pthread_mutex_lock(mutex)
    ready.set()
    libc.pthread_mutex_lock(mutex)
terminate(read_out, after_s=0.3)
""",
            "CONFLICT event 5.*ended with 143",
        )

    def test_a_child_whose_sigterm_reaches_a_native_thread(self) -> None:
        self.assert_child_closes(
            """
def read_out():
    libc, thread = ctypes.CDLL(None), ctypes.c_ulong()
    libc.pthread_create(ctypes.byref(thread), None, libc.pause, None)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    put()
    ready.set()
    time.sleep(20)
terminate(read_out)
""",
            "CONFLICT event 5.*ended with 143",
        )

    def test_a_helper_that_is_terminated_as_it_is_forked_dies_alone(self) -> None:
        program = """
def read_out():
    os.register_at_fork(after_in_child=lambda: signal.raise_signal(signal.SIGTERM))
    writer = new_writer()
    helper = context.Process(target=int)
    helper.start()
    helper.join()
    time.sleep(0.3)
    put(writer)
    print("helper", helper.exitcode, file=sys.stderr)
    ready.set()
    time.sleep(20)
terminate(read_out)
"""
        self.assert_child_closes(program, "helper -15.*CONFLICT event 5.*ended with -15")

    def test_a_child_that_ignores_sigterm_lives_on(self) -> None:
        program = """
def read_out():
    writer = new_writer()
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    time.sleep(0.2)
    ctypes.CDLL(None).signal(signal.SIGTERM, ctypes.c_void_p(signal.SIG_IGN))
    ready.set()
    time.sleep(0.2)
    put(writer)
terminate(read_out)
"""
        self.assert_child_closes(program, "CONFLICT event 5.*ended with 0")

    def test_a_child_whose_own_handler_exits_while_it_ends(self) -> None:
        program = """
def read_out():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    put()
    ready.set()
terminate(read_out, after_s=0.3)
"""
        self.assert_child_closes(program, "CONFLICT event 5")

    def test_a_child_whose_own_handler_exits_while_it_waits_for_a_thread(self) -> None:
        program = """
def read_out():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    put()
    threading.Thread(target=time.sleep, args=[20]).start()
    ready.set()
terminate(read_out, after_s=0.3)
"""
        self.assert_loss_is_printed(TERMINATED + program, delay_s=5)

    def test_also_if_no_hook_follows_that_wait(self) -> None:
        program = """
def read_out():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    put()
    threading.Thread(target=time.sleep, args=[20]).start()
    try:  # As a forked child ends up to Python 3.12.
        multiprocessing.util._exit_function()
        ready.set()
        threading._shutdown()
    finally:
        os._exit(1)
terminate(read_out, after_s=0.3)
"""
        self.assert_loss_is_printed(TERMINATED + program, delay_s=5)

    def test_a_child_that_had_a_handler_for_a_while(self) -> None:
        self.assert_child_closes("""
def read_out():
    writer = new_writer()
    signal.signal(signal.SIGTERM, signal.signal(signal.SIGTERM, print))
    time.sleep(1)
    put(writer)
    ready.set()
    time.sleep(20)
terminate(read_out)
""")

    def test_a_child_that_is_terminated_just_after_it_removed_a_handler(self) -> None:
        self.assert_child_closes("""
def read_out():
    sys.setswitchinterval(10)
    put()
    signal.signal(signal.SIGTERM, signal.signal(signal.SIGTERM, print))
    getattr(ctypes.PyDLL(None), "raise")(signal.SIGTERM)
    time.sleep(20)
child = context.Process(target=read_out)
child.start()
child.join()
print("ended with", child.exitcode, file=sys.stderr)
""")

    def test_a_child_whose_handler_of_sigterm_interrupts_it_while_it_ends(self) -> None:
        program = """
def read_out():
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    put()
    ready.set()
terminate(read_out, after_s=0.3)
"""
        self.assert_loss_is_printed(TERMINATED + program, delay_s=3)

    def test_a_child_that_terminates_itself_in_the_way_of_on_outcome(self) -> None:
        for in_callback, under_lock in (("stop()", "pass"), ("pass", "stop()")):
            program = f"""
import evbuf
lock = threading.Lock()
def stop():
    signal.raise_signal(signal.SIGTERM)
def on_outcome(fragment, outcome):
    {in_callback}
    with lock:
        print(outcome.answer.name, "event", fragment.event, file=sys.stderr)
def read_out():
    writer = evbuf.Client(port=int(sys.argv[1]), timeout_s=10).writer(1, on_outcome=on_outcome)
    with lock:
        put(writer)
        {under_lock}
child = context.Process(target=read_out)
child.start()
child.join()
print("ended with", child.exitcode, file=sys.stderr)
"""
            with self.subTest(in_callback=in_callback):
                self.assert_child_closes(program)

    def test_a_child_whose_faulthandler_passes_the_signal_on(self) -> None:
        self.assert_child_closes("""
import faulthandler
def read_out():
    put()
    faulthandler.register(signal.SIGTERM, chain=True)
    ready.set()
    time.sleep(3)
terminate(read_out)
""")

    def test_a_childs_register_still_raises_and_serves_other_signals(self) -> None:
        program = """
from faulthandler import register
def read_out():
    writer = new_writer()
    try:
        register(signal.SIGTERM, file=-1)
    except ValueError:
        print("refused", file=sys.stderr, flush=True)
    register(signum=signal.SIGUSR1)
    getattr(ctypes.PyDLL(None), "raise")(signal.SIGUSR1)
    put(writer)
    ready.set()
    time.sleep(20)
terminate(read_out)
"""
        self.assert_child_closes(program, "refused.*Thread.*CONFLICT event 5.*ended with -15")

    def test_a_child_whose_faulthandler_does_not_lead_to_the_default_lives_on(self) -> None:
        for setup in (
            "faulthandler.register(15)",
            "signal.signal(15, lambda *_: None); faulthandler.register(15, chain=True)",
            "libc.signal(15, libc.getpid); faulthandler.register(15, chain=True)",
        ):
            program = f"""
import faulthandler
libc = ctypes.CDLL(None)
def read_out():
    {setup}
    writer = new_writer()
    signal.raise_signal(signal.SIGTERM)
    time.sleep(0.2)
    put(writer)
child = context.Process(target=read_out)
child.start()
child.join()
print("ended with", child.exitcode, file=sys.stderr)
"""
            with self.subTest(setup):
                self.assert_child_closes(program, "CONFLICT event 5.*ended with 0")

    def test_a_helper_that_inherits_a_childs_faulthandler_dies_alone(self) -> None:
        program = """
import faulthandler
def read_out():
    writer = new_writer()
    faulthandler.register(signal.SIGTERM, chain=True)
    helper = context.Process(target=signal.raise_signal, args=[signal.SIGTERM])
    helper.start()
    helper.join()
    put(writer)
    print("helper", helper.exitcode, file=sys.stderr)
    ready.set()
    time.sleep(20)
terminate(read_out)
"""
        self.assert_child_closes(program, "helper -15.*CONFLICT event 5.*ended with -15")

    def test_a_child_whose_native_handler_passes_the_signal_to_faulthandler(self) -> None:
        program = """
def set_handlers():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(7))
    faulthandler.register(signal.SIGTERM, chain=True)
open_driver_after(set_handlers)
"""
        self.assert_child_closes(DRIVER + program, "CONFLICT event 5.*ended with 7")

    def test_a_loss_that_was_raised_is_not_printed_again(self) -> None:
        program = """
import evbuf
writer = new_writer()
put(writer)
try:
    writer.flush()
except evbuf.LostError:
    print("handled", file=sys.stderr)
"""
        self.assert_loss_is_printed(program, r"\Ahandled\n\Z", delay_s=1)

    def test_a_program_whose_handler_raises_while_it_ends(self) -> None:
        for handler, printed in (
            ("lambda *_: sys.exit(0)", "CONFLICT event 5"),
            ("signal.default_int_handler", "CONFLICT event 5"),
            ("lambda *_: signal.raise_signal(signal.SIGINT)", "so 1 fragments may be unsaved"),
        ):
            program = f"""
import atexit, signal
signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job ignores it.
signal.signal(signal.SIGALRM, {handler})
put()
atexit.register(signal.setitimer, signal.ITIMER_REAL, 0.5)
"""
            with self.subTest(handler):
                self.assert_loss_is_printed(program, printed, delay_s=3)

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
        # Any of the three may get the one reply, so it never comes.
        self.assert_loss_is_printed(program, "all have ended", delay_s=60)
