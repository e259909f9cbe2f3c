"""A signal's handler at every step of a source's calls. Needs an operator's gateway."""

import contextlib
import itertools
import sys
import time
import unittest
from collections.abc import Callable
from types import FrameType
from typing import Any

from evbuf import Action, Answer, Client, Outcome, Source

RUNS = itertools.count(4500)
EVENTS = 400


def interrupt(source: Source) -> None:
    raise KeyboardInterrupt


def finish_one(source: Source) -> None:
    if (claim := source.next()) is not None:
        with contextlib.suppress(ValueError):  # A close has released it.
            source.done(Action.delete(claim))
    source.stop()


def signalled_at(step: int, handler: Callable[[Source], None], source: Source) -> bool:
    """False if the calls have fewer steps."""
    steps = itertools.count()

    def trace(frame: FrameType, event: str, argument: object) -> Any:
        if event == "line" and next(steps) == step:
            handler(source)
        return trace

    with contextlib.suppress(KeyboardInterrupt):
        sys.settrace(trace)
        try:
            finish_one(source)
        finally:
            sys.settrace(None)
    return next(steps) > step


class SourceTest(unittest.TestCase):
    def check_every_step(self, handler: Callable[[Source], None]) -> None:
        run = next(RUNS)
        answers: list[Answer] = []

        def hear(verdict: Action, outcome: Outcome) -> None:
            answers.append(outcome.answer)

        with Client.from_environment() as client:
            client.open_run(run, 1)
            client.put_many(run, [(event, 0, b"x") for event in range(EVENTS)])
            for step in itertools.count():
                with client.source(4, run=run, lease_ms=600_000, on_outcome=hear) as source:
                    if not signalled_at(step, handler, source):
                        break
            while client.ledger(run).claimed:  # A claim that was left outlasts the test.
                time.sleep(0.01)
            client.close_run(run)
            client.discard_run(run)
        self.assertEqual(set(answers), {Answer.OK})
        self.assertGreater(step, 20)

    def test_it_closes_after_an_interrupt(self) -> None:
        self.check_every_step(interrupt)

    @unittest.expectedFailure  # journal/bugs/interrupted-next-loses-its-slot.md
    def test_it_goes_on_after_an_interrupt_as_next_returns(self) -> None:
        def trace(frame: FrameType, event: str, argument: object) -> None:
            if frame.f_code.co_name == "_wake_taker":
                raise KeyboardInterrupt

        run = next(RUNS)
        with Client.from_environment() as client:
            client.open_run(run, 1)
            client.put_many(run, [(event, 0, b"x") for event in range(2)])
            with client.source(1, run=run, lease_ms=600_000) as source:
                with self.assertRaises(KeyboardInterrupt):
                    sys.settrace(trace)
                    try:
                        source.next()
                    finally:
                        sys.settrace(None)
                claim = source.next(1000)
            client.close_run(run)
            client.discard_run(run)
        self.assertIsNotNone(claim)

    def test_a_handler_may_close_it(self) -> None:
        self.check_every_step(Source.close)

    def test_its_callback_is_refused_a_wait_for_itself(self) -> None:
        run = next(RUNS)
        with Client.from_environment() as client:
            client.open_run(run, 1)
            client.put(run, 0, 0, b"x")
            source: Source = client.source(run=run, on_outcome=lambda *_: source.close())
            finish_one(source)
            with self.assertRaisesRegex(RuntimeError, "own threads"):
                source.close()
