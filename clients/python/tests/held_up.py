"""A signal handler closes a writer whose `on_outcome` waits for a lock of the interrupted code.

It leaves events 0 to 1,999 of the given run in the cluster.
"""

import contextlib
import os
import signal
import sys
import threading

import evbuf

log_lock, at_lock = threading.Lock(), threading.Event()


def log(*_: object) -> None:
    at_lock.set()
    with log_lock:
        pass


def end(*_: object) -> None:
    with contextlib.suppress(evbuf.RefusedError):
        writer.close()
    os._exit(0)


writer = evbuf.Client.from_environment(timeout_s=10).writer(int(sys.argv[1]), on_outcome=log)
signal.signal(signal.SIGTERM, end)
with log_lock:
    writer.put(0, 0, b"")
    at_lock.wait()
    for event in range(1, 2000):
        writer.put(event, 0, b"")
    signal.raise_signal(signal.SIGTERM)
