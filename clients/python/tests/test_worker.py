"""Needs an operator's gateway, as test_client.py does."""

import enum
import itertools
import queue
import signal
import threading
import time
import unittest

from evbuf import Action, Answer, Claim, Client, Outcome, RefusedError

RUNS = itertools.count(4000)


class WorkerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client.from_environment()
        self.addCleanup(self.client.close)
        self.run_number = next(RUNS)
        self.client.open_run(self.run_number, 1)
        self.heard: queue.Queue[tuple[object, object, Answer]] = queue.Queue()

    def put(self, events: range) -> None:
        self.client.put_many(self.run_number, [(event, 0, b"x") for event in events])

    def hear(self, verdict: Action, outcome: Outcome) -> None:
        self.heard.put((verdict.words[0], verdict.words[2], outcome.answer))

    def test_it_renews_for_a_slow_handler_and_releases_for_one_that_fails(self) -> None:
        errors: list[BaseException] = []

        def handle(claim: Claim) -> Action:
            if (claim.event, claim.attempt) == (1, 1):
                raise ValueError("no luck")
            time.sleep(1.5 if claim.event == 0 else 0)
            return Action.delete(claim)

        self.put(range(20))
        with self.client.work(
            handle, 4, lease_ms=1000, on_outcome=self.hear, on_error=lambda _, e: errors.append(e)
        ):
            heard = {self.heard.get(timeout=20) for _ in range(21)}
        deletes = {("EV.DELETE", event, Answer.OK) for event in range(20)}
        self.assertEqual(heard, deletes | {("EV.RELEASE", 1, Answer.OK)})
        self.assertEqual([str(error) for error in errors], ["no luck"])

    def test_it_takes_no_more_than_its_slots_and_finishes_them_as_it_stops(self) -> None:
        begun = threading.Barrier(4, timeout=20)
        go_on = threading.Event()

        def handle(claim: Claim) -> Action:
            begun.wait()
            go_on.wait(20)
            return Action.delete(claim)

        self.put(range(10))
        with self.client.work(handle, 3, on_outcome=self.hear) as worker:
            begun.wait()
            others = self.client.claim(10)
            worker.stop()
            go_on.set()
        self.client.act(map(Action.delete, others))
        self.assertEqual((len(others), self.heard.qsize()), (7, 3))

    def test_it_gives_back_what_it_claimed_ahead_once_its_handlers_stall(self) -> None:
        events, quick, slots = 400, 300, 4
        handled = itertools.count()
        go_on = threading.Event()

        def handle(claim: Claim) -> Action:
            go_on.wait(0.005 if next(handled) < quick else 60)
            return Action.delete(claim)

        self.put(range(events))
        with self.assertNoLogs("evbuf"), self.client.work(handle, slots, on_outcome=self.hear):
            for _ in range(quick):
                self.heard.get(timeout=20)
            for _ in range(events - quick - slots):
                [claim] = self.client.claim(wait_ms=20_000)
                self.client.delete(claim)
            go_on.set()

    def test_a_name_is_sent_as_its_text_and_anything_else_is_refused(self) -> None:
        class Stream(str, enum.Enum):
            MUONS = "muons"

        self.put(range(1))
        [claim] = self.client.claim(run=self.run_number)
        with self.assertRaisesRegex(TypeError, "not NoneType"):
            Action.pass_on(claim, None)  # type: ignore[arg-type]
        with self.assertRaisesRegex(TypeError, "not NoneType"):
            self.client.keep_span(self.run_number, 0, 0, None)  # type: ignore[arg-type]
        self.client.keep(claim, Stream.MUONS)
        [kept] = self.client.claim(run=self.run_number, kept=True)
        self.client.delete(kept)
        self.assertEqual(kept.stream, "muons")

    def test_its_wait_runs_the_handler_of_a_signal_that_another_thread_took(self) -> None:
        worker = self.client.work(Action.delete, run=self.run_number)
        handled = threading.Event()
        in_time: list[bool] = []

        def take_signal() -> None:
            time.sleep(0.3)
            signal.pthread_kill(threading.get_ident(), signal.SIGTERM)
            in_time.append(handled.wait(10))
            worker.stop()

        older = signal.signal(signal.SIGTERM, lambda *_: handled.set())
        self.addCleanup(signal.signal, signal.SIGTERM, older)
        threading.Thread(target=take_signal).start()
        worker.wait()
        self.assertEqual(in_time, [True])

    def test_a_final_refusal_ends_it(self) -> None:
        with self.assertRaisesRegex(RefusedError, "INVALID"):
            self.client.work(Action.delete, lease_ms=1).wait()
