"""Drives a worker loop for WorkerScenariosTest, which describes its steps."""

import ctypes
import os
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

from driver import commands, say

from evbuf import Action, Claim, Client, Outcome, RefusedError, Source

GO = threading.Event()


def perform(steps: str) -> dict[str, int]:
    amounts = {}
    for step in steps.split():
        name, _, amount = step.partition("=")
        amounts[name] = int(amount or 0)
        match name:
            case "sleep":
                time.sleep(amounts[name] / 1000)
            case "wait":
                GO.wait()
            case "stall":
                # A native call that keeps the interpreter's lock.
                ctypes.PyDLL(None).usleep(amounts[name] * 1000)
            case "die":
                os._exit(139)
            case "throw":
                raise ValueError("no luck")
    return amounts


def handle(claim: Claim) -> Action | None:
    say("begin", claim.event)
    amounts = perform(claim.fragments[0].decode())
    if "keep" in amounts:
        return Action.keep(claim, "physics", bytes(amounts["keep"]))
    return None if "none" in amounts else Action.delete(claim)


def on_outcome(verdict: Action, outcome: Outcome) -> None:
    say("outcome", verdict.words[2], outcome.answer.name)
    perform(sys.argv[5])


def take(source: Source) -> None:
    try:
        for claim in source:
            if verdict := handle(claim):
                source.done(verdict)
    except RefusedError as refusal:
        say("refused", refusal.answer.name)


def obey(stop: Callable[[], None]) -> None:
    """A forked child returns at once."""
    for words in commands():
        match words[0]:
            case "stop":
                stop()
                say("stopping")
            case "fork":
                if os.fork() == 0:
                    return
                say("child", os.wait()[1])
            case _:
                GO.set()


def main(run: int, slots: int, lease_ms: int, longest_hold_ms: int) -> None:
    client = Client.from_environment()
    options: dict[str, Any] = {"run": run, "lease_ms": lease_ms, "on_outcome": on_outcome}
    options["longest_hold_ms"] = longest_hold_ms
    if threads := os.environ.get("SOURCE_THREADS"):
        with client.source(slots, **options) as source:
            takers = [threading.Thread(target=take, args=[source]) for _ in range(int(threads))]
            for taker in takers:
                taker.start()
            obey(source.stop)
            source.stop()
            for taker in takers:
                taker.join()
    else:
        options["on_error"] = lambda claim, _: say("error", claim.event)
        with client.work(handle, slots, **options) as worker:
            obey(worker.stop)


main(*map(int, sys.argv[1:5]))
