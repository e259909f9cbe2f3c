"""Needs an operator's gateway, named as for `Client.from_environment`, to an empty cluster.

The tests of the gateway module start one, and run these from the built wheel.
"""

import enum
import gc
import itertools
import multiprocessing
import os
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import redis

from evbuf import (
    Action,
    Answer,
    Claim,
    Client,
    Fragment,
    LostError,
    RefusedError,
    StaleTokenError,
    Writer,
)

LAST_EVENT = 2**64 - 1
EVERY_BYTE = bytes(range(256)) + b"\r\n$-1\r\n"
RUNS = itertools.count(1)
HOST, PORT = os.environ["EVBUF_GATEWAY"].split(":")
CA_FILE = os.environ["EVBUF_CA_FILE"]


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client.from_environment()
        self.addCleanup(self.client.close)
        self.run_number = next(RUNS)
        self.client.open_run(self.run_number, 2)
        self.addCleanup(self.drain)

    def drain(self) -> None:
        self.client.close_run(self.run_number)
        while claims := self.client.claim(256, wait_ms=0):
            self.client.act(map(Action.delete, claims))

    def put_event(self, event: int) -> None:
        self.client.put(self.run_number, event, 0, EVERY_BYTE)
        self.client.put(self.run_number, event, 1, b"")

    def test_a_block_is_saved_row_by_row_but_for_a_conflict(self) -> None:
        samples = np.arange(700 * 2 * 9, dtype="<u2").reshape(700, 2, 9)
        self.client.put(self.run_number, 600, 1, b"other")
        with self.assertRaises(LostError) as raised, self.client.writer(self.run_number) as writer:
            writer.put_block(0, 0, samples[:, 0])
            writer.put_block(0, 1, samples[:, 1])
        self.assertEqual([loss[:2] for loss in raised.exception.losses], [(600, 1)])
        for event in 0, 511, 512, 599, 601, 699:
            for part in 0, 1:
                saved = self.client.get(self.run_number, event, part)
                self.assertEqual(saved, samples[event, part].tobytes())

    def test_a_block_has_any_event_numbers_and_a_type(self) -> None:
        run, events = self.run_number + 9000, [8, 10, LAST_EVENT]
        self.client.open_run(run, 2, types=["physics=0-1", "calib=1"])
        self.addCleanup(self.client.discard_run, run)
        self.addCleanup(self.client.close_run, run)
        with self.client.writer(run) as writer:
            writer.put_block(events, 1, np.array([b"a", b"b", b"c"]), type="calib")
            writer.put_block(events[:1], 0, np.array([b"d"]), type="50%d")
            self.assertRaisesRegex(LostError, "event 8, subdetector 0", writer.flush)
        self.assertEqual([self.client.get(run, event, 1) for event in events], [b"a", b"b", b"c"])

    def test_events_are_put_claimed_and_counted_by_trigger_type(self) -> None:
        run = self.run_number + 9000
        self.client.open_run(run, 3, types=["physics=0-2", "calib=1"])
        self.addCleanup(self.client.discard_run, run)
        self.addCleanup(self.client.close_run, run)
        self.client.put_many(run, [(1, each, b"hits") for each in range(3)], type="physics")
        with self.client.writer(run) as writer:
            writer.put(LAST_EVENT, 1, EVERY_BYTE, type="calib")
            self.assertRaises(ValueError, writer.put, 2, 1, b"", type="x" * 33)
        with self.assertRaises(RefusedError) as refusal:
            self.client.put(run, 1, 1, b"hits", type="calib")
        self.assertIs(refusal.exception.answer, Answer.WRONG_TYPE)

        [sample] = self.client.sample(run, 4, types="physics")
        self.assertEqual((sample.event, sample.type), (1, "physics"))
        self.assertEqual(self.client.type_ledgers(run)["calib"].ready, 1)
        seen: list[Claim] = []
        with self.client.work(seen.append, 4, types=["calib"]):
            while not seen:
                time.sleep(0.01)
        self.assertEqual([(c.type, c.fragments) for c in seen], [("calib", {1: EVERY_BYTE})])
        self.assertEqual(self.client.claim(types="calib", wait_ms=0), [])
        self.assertEqual(self.client.claim(types="physics")[0].event, 1)

    def writer_that_a_finalizer_holds(self) -> Writer:
        stuck, freed = threading.Event(), threading.Event()

        class Garbage:
            def __init__(self) -> None:
                self.cycle = self

            def __del__(self) -> None:
                if threading.current_thread().name == "evbuf-writer":
                    stuck.set()
                    freed.wait()
                elif not freed.is_set():
                    Garbage()

        writer = self.client.writer(self.run_number)
        self.addCleanup(gc.set_threshold, *gc.get_threshold())
        self.addCleanup(freed.set)
        gc.set_threshold(1)
        while not stuck.is_set():
            Garbage()
            stuck.wait(0.1)
        return writer

    def test_a_close_saves_the_buffer_while_a_finalizer_holds_the_writers_thread(self) -> None:
        writer = self.writer_that_a_finalizer_holds()
        for event in range(100):
            writer.put(event, 0, b"")
        writer.close()
        self.assertEqual(self.client.ledger(self.run_number).begun, 100)

    def test_such_a_close_lists_the_losses(self) -> None:
        self.put_event(1)
        writer = self.writer_that_a_finalizer_holds()
        for event in range(3):
            writer.put(event, 0, b"")
        with self.assertRaises(LostError) as raised:
            writer.close()
        self.assertEqual([loss.event for loss in raised.exception.losses], [1])

    def test_the_last_event_is_kept_in_a_stream_byte_for_byte(self) -> None:
        self.put_event(LAST_EVENT)
        [claim] = self.client.claim(subdetectors=[1])
        self.assertEqual((claim.event, claim.attempt, claim.incomplete), (LAST_EVENT, 1, None))
        self.assertEqual(claim.fragments, {1: b""})
        self.assertEqual(self.client.read(claim, [0]), {0: EVERY_BYTE})
        self.client.keep(claim, "muons")
        [kept] = self.client.claim(kept=True)
        self.assertEqual((kept.stream, kept.fragments), ("muons", {0: EVERY_BYTE, 1: b""}))
        self.client.delete(kept)
        self.assertIsNone(self.client.get(self.run_number, LAST_EVENT, 0))

    def test_a_run_has_a_share_a_head_start_and_a_signal(self) -> None:
        run = next(RUNS)
        with self.assertRaisesRegex(RefusedError, "INVALID"):
            self.client.busy(run)
        self.client.open_run(run, 2, max_fill_percent=30, head_start_ms=500)
        with self.assertRaisesRegex(RefusedError, "maxFillPercent=30, headStartMs=500"):
            self.client.open_run(run, 2)
        with self.client.watch_busy(run) as watch:
            self.assertTrue(watch.wait_until_clear(60_000))

    def test_an_event_goes_through_a_held_stage_and_a_span_is_kept(self) -> None:
        run, client = next(RUNS), self.client
        client.open_run(run, 1, stages=["hlt1", "hlt2"], held="hlt2", claim_after_ms=50)
        client.put(run, 7, 0, EVERY_BYTE)
        [first] = client.claim(run=run, wait_ms=60_000)
        client.pass_on(first, result=b"tracks")
        self.assertIsNone(client.claim_event(run, 7, stage="hlt2"))
        client.resume_run(run)
        [second] = client.claim(stage="hlt2", run=run, wait_ms=60_000)
        self.assertEqual((second.result, second.fragments), (b"tracks", {0: EVERY_BYTE}))
        with self.assertRaisesRegex(RefusedError, "no stage 'hlt3'"):
            client.hold_run(run, "hlt3")
        client.keep_span(run, 0, LAST_EVENT, "supernova")
        client.delete(second)
        [kept] = client.claim(kept=True, run=run, wait_ms=60_000)
        self.assertEqual(kept.stream, "supernova")
        client.delete(kept)

    def test_a_block_and_then_its_run_end_at_an_event(self) -> None:
        run = next(RUNS)
        self.client.open_run(run, 2, block_size=10)
        self.addCleanup(self.client.discard_run, run)
        self.addCleanup(self.client.close_run, run)
        self.client.end_block(run, 1, 13, wait_ms=600_000)
        self.client.end_run(run, 25, wait_ms=600_000)
        outcomes = self.client.put_many(run, [(event, 0, b"") for event in (13, 14, 25, 26)])
        self.assertEqual(
            [outcome.answer for outcome in outcomes],
            [Answer.SAVED, Answer.EVENT_CLOSED, Answer.SAVED, Answer.RUN_CLOSED],
        )

    def test_run_control_sees_runs_with_their_names_and_the_status(self) -> None:
        run, names, labels = next(RUNS), ["ecal", "µ, end cap"], {"key": "007", "cut": "a=b"}
        self.client.open_run(run, 2, names=names, labels=labels, types=["all=0-1"], block_size=10)
        self.addCleanup(self.client.close_run, run)
        info = self.client.run_info(run)
        self.assertEqual((info.state, info.names, info.labels), ("OPEN", names, labels))
        self.assertEqual((info.types, info.block_size), (["all=0-1"], 10))
        self.assertEqual(self.client.runs()[run], "OPEN")
        shown = {each["run"]: each["labels"] for each in self.client.status()["facts"]["runs"]}
        self.assertEqual(shown[run], labels)
        self.assertRaisesRegex(RefusedError, "not been opened", self.client.run_info, 2**32 - 1)

    def test_a_runs_texts_are_sent_as_they_are_and_anything_else_is_refused(self) -> None:
        class Beam(str, enum.Enum):
            KEY, STABLE = "beam", "stable"

        run = next(RUNS)
        labels: dict[Any, Any] = {Beam.KEY: Beam.STABLE, b"raw": b"x", "fill": 7}
        mistakes: list[dict[str, Any]] = [
            {"labels": {"beam": None}},
            {"labels": {None: "stable"}},
            {"held": enum.Enum("Stage", "HLT").HLT},  # type: ignore[attr-defined]
        ]
        for mistake in mistakes:
            self.assertRaisesRegex(
                TypeError, "must be a str", self.client.open_run, run, 1, **mistake
            )
        self.client.open_run(run, 1, labels=labels, names=Beam.STABLE, partial_streams="tla=none")
        self.addCleanup(self.client.close_run, run)
        info = self.client.run_info(run)
        self.assertEqual(info.labels, {"beam": "stable", "raw": "x", "fill": "7"})
        self.assertEqual(info.names, ["stable"])

    def test_a_block_is_closed_and_its_run_ends(self) -> None:
        run = next(RUNS)
        self.client.open_run(run, 2, block_size=10)
        self.client.put(run, 13, 0, b"half")
        self.client.close_block(run, 1)
        ledger = self.client.block_ledger(run, 1)
        self.assertEqual((ledger.state, ledger.begun, ledger.missing), ("closed", 1, 9))
        self.assertEqual((ledger.missing_events, ledger.incomplete_events), ("10-12,14-19", "13"))
        self.client.close_run(run)
        self.assertFalse(self.client.has_ended(run))
        self.client.discard_run(run)
        while not self.client.has_ended(run, kept=True):
            pass  # Until the node that is asked has heard of the close.
        self.assertEqual(self.client.block_ledger(run, 1).state, "final")

    def test_a_keep_frees_what_its_stream_does_not_need(self) -> None:
        run = next(RUNS)
        self.client.open_run(run, 2, partial_streams=["calib=1"])
        self.client.put_many(run, [Fragment(1, 0, b"freed"), Fragment(1, 1, b"needed")])
        self.client.keep(self.client.claim(run=run, wait_ms=20_000)[0], "calib")
        [kept] = self.client.claim(run=run, kept=True, wait_ms=20_000)
        self.assertEqual((kept.fragments, kept.freed, kept.missing), ({1: b"needed"}, [0], []))
        self.client.delete(kept)

    def test_a_run_is_opened_changed_and_discarded(self) -> None:
        run = next(RUNS)
        self.client.open_run(run, 2, event_spacing=5_000_000_000, max_stopped_percent=25)
        with self.assertRaisesRegex(RefusedError, "eventSpacing=5000000000, maxStoppedPercent=25"):
            self.client.open_run(run, 2)
        self.client.put(run, 1, 0, b"half")
        self.client.change_run(run, incomplete_after_ms=1, quarantine_after=4)
        [claim] = self.client.claim(run=run, wait_ms=20_000)
        self.assertEqual(claim.incomplete, "TIMED_OUT")
        self.client.put_many(run, [Fragment(n * 5_000_000_000, 0, b"") for n in range(1, 33)])
        self.client.close_run(run)
        self.assertEqual(self.client.discard_run(run), 33)
        self.assertRaises(StaleTokenError, self.client.delete, claim)
        self.assertEqual(self.client.summary(run).event_spacing, 5_000_000_000)

    def test_a_run_is_opened_with_a_timeout_for_a_full_buffer(self) -> None:
        run = next(RUNS)
        self.client.open_run(run, 2, full_after_ms=30_000)
        self.client.open_run(run, 2, full_after_ms=30_000)
        self.assertRaises(RefusedError, self.client.open_run, run, 2)
        self.client.close_run(run)

    def test_a_worker_of_one_run_keeps_a_result_in_two_streams(self) -> None:
        run, other = self.run_number, next(RUNS)
        self.client.open_run(other, 1)
        self.client.put(other, 1, 0, b"older")
        self.put_event(7)
        bits = np.arange(4, dtype="<u4")
        with self.client.work(lambda c: Action.keep(c, ["HLT.Mu20", "express"], bits), run=run):
            [kept] = self.client.claim(kept=True, run=range(run, other), wait_ms=20_000)
        self.assertEqual((kept.streams, kept.result), (["HLT.Mu20", "express"], bits.tobytes()))
        self.client.delete(kept)
        [untouched] = self.client.claim(run=other)
        self.assertEqual((untouched.attempt, untouched.streams, untouched.result), (1, [], b""))
        with self.assertRaisesRegex(RefusedError, "at most 16384 bytes"):
            self.client.keep(untouched, result=bytes(16385))
        self.client.delete(untouched)

    def test_stuck_events_are_listed_and_a_claim_is_taken_back(self) -> None:
        run = self.run_number
        self.put_event(1)
        self.put_event(2)
        self.client.put(run, 3, 0, b"")
        self.assertEqual(self.client.sample(run, 1, [0]), [(2, {0: EVERY_BYTE}, False)])
        self.assertIsNone(self.client.claim_event(run, 3))
        first, second = self.client.claim_event(run, 1), self.client.claim_event(run, 2)
        assert first and second
        self.assertIsNone(self.client.ledger(run, 1, 3).finished_through)
        self.client.delete(first)
        self.assertEqual(self.client.ledger(run), (3, 1, 0, 1, 0, 0, 1, 0, 1))
        [filling], [claimed] = self.client.oldest_filling(run), self.client.oldest_claimed(run)
        self.assertEqual((filling.event, filling.missing, filling.holder), (3, [1], None))
        assert claimed.holder
        self.assertEqual((claimed.event, claimed.holder.worker), (2, self.client.worker))
        self.assertEqual([self.client.take_back(run, 2) for _ in range(2)], [True, False])
        self.assertRaises(StaleTokenError, self.client.delete, second)

    def test_arrays_go_in_whole_and_come_out_without_a_copy(self) -> None:
        samples = np.arange(12, dtype="<f8").reshape(3, 4)
        self.client.put(self.run_number, 1, 0, samples)
        self.client.put(self.run_number, 1, 1, np.zeros((0, 4)))
        with self.assertRaises(TypeError):
            self.client.put(self.run_number, 2, 0, samples[:, ::2])
        [claim] = self.client.claim()
        view = np.frombuffer(claim.fragments[0], dtype="<f8")
        self.assertIs(view.base, claim.fragments[0])
        self.assertEqual(view.reshape(3, 4).tolist(), samples.tolist())
        self.client.delete(claim)

    def test_each_fragment_of_a_batch_has_its_own_answer(self) -> None:
        self.client.put(self.run_number, 1, 0, b"first")
        self.client.send_batch(self.run_number, [(1, 0, b"first"), (2, 7, b""), (2, 0, b"")])
        self.client.send_batch(self.run_number, [(1, 0, b"other")])
        self.client.send_batch(self.run_number, [(3, 0, b""), (-1, 0, b"")])
        with self.assertRaises(RuntimeError):
            self.client.fill()
        self.assertEqual(
            [[each.answer.name for each in self.client.receive_outcomes()] for _ in range(3)],
            [["SAVED", "INVALID", "SAVED"], ["CONFLICT"], ["INVALID", "INVALID"]],
        )
        self.assertEqual(self.client.put_many(self.run_number, []), [])
        self.assertLess(self.client.fill(), 1)
        self.assertFalse(self.client.wait_for_busy(False, 30_000))
        with self.client.watch_busy() as watch:
            self.assertTrue(watch.wait_until_clear(30_000))
        self.assertTrue(watch.busy)

    def test_a_scan_goes_on_across_pages(self) -> None:
        fragments = [Fragment(e * 50, s, os.urandom(1 << 20)) for e in range(5) for s in (0, 1)]
        self.assertTrue(all(each.ok for each in self.client.put_many(self.run_number, fragments)))
        self.assertTrue(list(self.client.scan(self.run_number, 0, LAST_EVENT)) == fragments)
        self.assertTrue(list(self.client.scan(self.run_number, 50, 50, [1])) == [fragments[3]])

    def test_a_lease_lasts_only_while_the_worker_renews_it(self) -> None:
        self.put_event(1)
        [claim] = self.client.claim(lease_ms=1000)
        for _ in range(12):
            time.sleep(0.1)
            self.client.renew(claim)
        [again] = self.client.claim(wait_ms=20_000)
        self.assertGreater(again.token, claim.token)
        with self.assertRaises(StaleTokenError):
            self.client.delete(claim)
        outcomes = self.client.act([Action.keep(claim), Action.release(again)])
        self.assertEqual([each.answer for each in outcomes], [Answer.STALE_TOKEN, Answer.OK])

    def test_a_worker_keeps_its_name_across_connections_and_may_give_back(self) -> None:
        self.put_event(1)
        self.client.give_back(self.client.claim()[0])
        self.client.close()
        [claim] = self.client.claim()
        self.assertEqual(claim.failed_workers, [])
        self.client.release(claim)
        [claim] = self.client.claim()
        self.assertEqual(claim.failed_workers, [self.client.worker])
        self.client.delete(claim)

    def test_a_claim_names_what_is_missing(self) -> None:
        self.client.put(self.run_number, 1, 1, b"x")
        self.client.close_run(self.run_number)
        [claim] = self.client.claim()
        self.assertEqual((claim.incomplete, claim.missing), ("RUN_CLOSED", [0]))
        self.client.give_back(claim)
        [claim] = self.client.claim()
        self.client.delete(claim)

    def test_a_wrong_or_missing_password_is_denied(self) -> None:
        for password in ("wrong", None):
            with self.assertRaises(RefusedError) as refused:
                Client(HOST, int(PORT), password=password, ca_file=CA_FILE).fill()
            self.assertIs(refused.exception.answer, Answer.DENIED)
        with self.assertRaises(ValueError):
            Client(HOST, int(PORT), password="never in the clear")

    def test_a_gateway_that_the_authority_does_not_vouch_for_is_refused(self) -> None:
        with self.assertRaisesRegex(ConnectionError, "CERTIFICATE_VERIFY_FAILED"):
            Client(HOST, int(PORT), ca_file=os.environ["EVBUF_OTHER_CA_FILE"]).fill()

    def test_a_relative_ca_file_outlasts_a_change_of_folder(self) -> None:
        self.addCleanup(os.chdir, Path.cwd())
        folder, name = os.path.split(CA_FILE)
        os.chdir(folder)
        with mock.patch.dict(os.environ, EVBUF_CA_FILE=name), Client.from_environment() as client:
            os.chdir("/")
            self.assertLessEqual(client.fill(), 1)

    def test_the_systems_authorities_are_not_trusted(self) -> None:
        with (
            mock.patch.dict(os.environ, SSL_CERT_FILE=CA_FILE),
            self.assertRaisesRegex(ConnectionError, "CERTIFICATE_VERIFY_FAILED"),
        ):
            Client(HOST, int(PORT), ca_file=os.environ["EVBUF_OTHER_CA_FILE"]).fill()

    def expect_own_answers(self, worker: int) -> None:
        """Even workers write to a taken key, and odd ones to a free one."""
        for _ in range(50):
            [outcome] = self.client.put_many(self.run_number, [(worker % 2, 0, b"second")])
            self.assertIs(outcome.answer, Answer.SAVED if worker % 2 else Answer.CONFLICT)

    def test_forked_children_and_their_parent_get_their_own_answers(self) -> None:
        self.client.put(self.run_number, 0, 0, b"first")
        fork = multiprocessing.get_context("fork")
        children = [fork.Process(target=self.expect_own_answers, args=(n,)) for n in range(4)]
        for child in children:
            child.start()
        self.expect_own_answers(0)
        for child in children:
            child.join()
        self.assertEqual([child.exitcode for child in children], [0] * 4)

    def test_batches_in_flight_stay_with_their_process_and_thread(self) -> None:
        def send_in_child() -> None:
            with self.assertRaisesRegex(ConnectionError, "lost to a fork"):
                self.client.send_batch(self.run_number, [(1, 0, b"")])
            self.client.close()

        self.client.send_batch(self.run_number, [(0, 0, b"")])
        child = multiprocessing.get_context("fork").Process(target=send_in_child)
        child.start()
        child.join()
        self.assertEqual(child.exitcode, 0)
        with ThreadPoolExecutor() as pool, self.assertRaisesRegex(RuntimeError, "another thread"):
            pool.submit(self.client.receive_outcomes).result()
        self.assertTrue(self.client.receive_outcomes()[0].ok)

    def test_threads_get_their_own_answers(self) -> None:
        self.client.put(self.run_number, 0, 0, b"first")
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self.expect_own_answers, range(4)))

    def test_plain_redis_py_speaks_both_versions_of_the_protocol(self) -> None:
        self.put_event(1)
        password = Path(os.environ["EVBUF_PASSWORD_FILE"]).read_text().strip()
        for version in (2, 3):
            with redis.Redis(
                HOST,
                int(PORT),
                password=password,
                ssl=True,
                ssl_ca_certs=CA_FILE,
                protocol=version,
                client_name="test",
            ) as plain:
                pipeline = plain.pipeline(transaction=False)
                pipeline.execute_command("EV.GET", self.run_number, 1, 0)
                pipeline.execute_command("EV.GET", self.run_number, 2, 0)
                self.assertEqual(pipeline.ping().execute(), [EVERY_BYTE, None, True])
