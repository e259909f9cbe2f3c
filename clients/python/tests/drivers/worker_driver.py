"""Drives a worker loop for WorkerScenariosTest, which describes its steps."""

import ctypes
import os
import sys
import threading
import time

from driver import commands, say

from evbuf import Action, Claim, Client, Outcome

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


def main(run: int, slots: int, lease_ms: int, longest_hold_ms: int) -> None:
    with Client.from_environment().work(
        handle,
        slots,
        run=run,
        lease_ms=lease_ms,
        longest_hold_ms=longest_hold_ms,
        on_outcome=on_outcome,
        on_error=lambda claim, _: say("error", claim.event),
    ) as worker:
        for words in commands():
            match words[0]:
                case "stop":
                    worker.stop()
                    say("stopping")
                case "fork":
                    if os.fork() == 0:
                        return
                    say("child", os.wait()[1])
                case _:
                    GO.set()


main(*map(int, sys.argv[1:5]))
