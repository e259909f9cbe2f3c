"""Drives a writer and a busy watch. WriterSession, in the gateway's tests, has the commands."""

import itertools
import logging
import multiprocessing
import os
import signal
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn

from driver import commands, say

import evbuf

RUN, BUFFER_BYTES, TIMEOUT_MS = map(int, sys.argv[1:4])
CLIENT = evbuf.Client.from_environment(timeout_s=TIMEOUT_MS / 1000)
DAWDLES_MS: list[int] = []


def report(fragment: evbuf.Fragment, outcome: evbuf.Outcome) -> None:
    if DAWDLES_MS:
        time.sleep(DAWDLES_MS.pop() / 1000)
    say("outcome", fragment.event, outcome.answer.name, *["stopped"] * outcome.stopped)


def new_writer() -> evbuf.Writer:
    on_outcome = report if sys.argv[4] == "true" else None
    return CLIENT.writer(RUN, on_outcome=on_outcome, buffer_bytes=BUFFER_BYTES)


def put(writer: evbuf.Writer, thread: str, size: int, *events: int) -> None:
    for event in events:
        try:
            writer.put(event, 0, bytes(size))
        except evbuf.LostError as error:
            tell(thread, error)


def tell(thread: str, error: evbuf.LostError) -> None:
    for loss in error.losses:
        say("lost", thread, loss.event, loss.outcome.answer.name)


def stream(writer: evbuf.Writer, first: int) -> None:
    for event in itertools.count(first):
        writer.put(event, 0, b"")


def watch() -> None:
    with CLIENT.watch_busy() as flag:
        while not flag.wait_until_clear(50) and flag.trouble is None:
            pass
        say("watch", "busy" if flag.busy else "clear", flag.trouble or "")
        if os.fork() == 0:
            os._exit(flag.busy)
        say("child", "busy" if os.wait()[1] else "clear")


def interrupt_log(writer: evbuf.Writer, thread: str, size: int, *events: int) -> None:
    assert logging.lastResort
    logging.lastResort.acquire()
    put(writer, thread, size, *events)
    signal.raise_signal(signal.SIGTERM)


def abandon(size: int, *events: int) -> None:
    child = multiprocessing.get_context("fork").Process(
        target=lambda: put(new_writer(), "child", size, *events)
    )
    child.start()
    child.join()
    sys.exit(child.exitcode)


def obey(writer: evbuf.Writer, thread: str, verb: str, *words: str) -> None:
    numbers = [int(word) for word in words]
    answer = "OK"
    try:
        match verb:
            case "put":
                put(writer, thread, *numbers)
            case "stream":
                stream(writer, *numbers)
            case "flush":
                writer.flush()
            case "close":
                writer.close()
            case "watch":
                watch()
            case "abandon":
                abandon(*numbers)
            case "log":
                interrupt_log(writer, thread, *numbers)
            case "dawdle":
                DAWDLES_MS.extend(numbers)
            case "unclosed":
                summary = CLIENT.summary(*numbers)
                for each in summary.unclosed_writers:
                    say("unclosed", summary.unclosed, *each)
            case "exit":
                sys.exit()
    except evbuf.LostError as error:
        tell(thread, error)
        answer = "LOST"
    except evbuf.RefusedError as error:
        answer = error.answer.name
    except RuntimeError:
        answer = "CLOSED"
    say("done", thread, answer)


def main() -> None:
    writer = new_writer()

    def leave(*_: object) -> NoReturn:
        writer.close()
        os._exit(0)

    signal.signal(signal.SIGTERM, leave)
    threads: dict[str, ThreadPoolExecutor] = defaultdict(lambda: ThreadPoolExecutor(1))
    for words in commands():
        if words[0] == "main":
            obey(writer, *words)
        else:
            threads[words[0]].submit(obey, writer, *words)
    writer.close()


main()
