"""Drives a source for SourceScenariosTest, which describes its commands."""

import random
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from driver import commands, say

from evbuf import Action, Claim, Client, Outcome, RefusedError

RUN, SLOTS, LEASE_MS, HOLD_MS = map(int, sys.argv[1:5])
LOCK = threading.Lock()
taken: list[Claim] = []
threads: list[threading.Thread] = []


def on_outcome(verdict: Action, outcome: Outcome) -> None:
    say("outcome", verdict.words[2], outcome.answer.name)


def take(wait_ms: int) -> bool:
    if (claim := source.next(wait_ms)) is not None:
        with LOCK:
            say("begin", claim.event)
            taken.append(claim)
    return claim is not None


def ask(wait_ms: int) -> None:
    try:
        if not take(wait_ms):
            say("none")
    except RefusedError as refusal:
        say("refused", refusal.answer.name)


def finish(choice: int) -> None:
    with LOCK:
        if not taken:
            return
        claim = taken.pop(choice % len(taken))
    say("end", claim.event)
    for _ in range(2):
        with suppress(ValueError):
            source.done(Action.delete(claim))
            say("accepted", claim.event)


def roam(seed: int) -> None:
    draws = random.Random(seed)
    while not source.stopping:
        draw = draws.randrange(400)
        if draw == 0:
            with LOCK:
                time.sleep(0.15)
        elif draw < 200:
            take(draw % 10)
        else:
            finish(draw)
    finish(0)
    source.close()


def start(task: Callable[[int], None], number: int) -> None:
    threads.append(threading.Thread(target=task, args=[number]))
    threads[-1].start()


with Client.from_environment().source(
    SLOTS, run=RUN, lease_ms=LEASE_MS, longest_hold_ms=HOLD_MS, on_outcome=on_outcome
) as source:
    for name, *numbers in commands():
        match name:
            case "next":
                start(ask, int(numbers[0]))
            case "roam":
                start(roam, int(numbers[0]))
            case "done":
                finish(0)
            case _:
                source.stop()
for thread in threads:
    thread.join()
