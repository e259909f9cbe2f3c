"""Each rule must object to a false record, and none to a true one."""

import unittest

import run_rules
from record import Call, Record, Row

S = 10**9
TRUE_LINES = f"""\
put 1 7 1 0 5
put 1 7 1 1 5
put 1 7 1 2 5
put 1 7 1 3 5
saved 1 7 3 0 SAVED
saved 1 7 3 1 SAVED
saved 1 7 3 2 SAVED
saved 1 7 3 3 SAVED
claim 1 7 {2 * S} {S} 10 a 1 - - - - - 0:5,1:5,2:5,3:5
verdict 1 7 {3 * S} 10 pass - first
outcome 1 7 {4 * S} 10 OK
claim 1 7 {5 * S} 0 11 b 1 - - - - first 0:5,1:5,2:5,3:5
verdict 1 7 {6 * S} 11 keep calib second
outcome 1 7 {7 * S} 11 OK
"""
FILES = [Row("calib", "second", {0: 5})]
LEDGER = ["final", "0-6,8-199", "", "calib:1", "1", "0", "0", "0", "1", "0"]


def call(command, time, first=0, last=0, name="", reply=(), run=1):
    return Call(command, run, first, last, name, time, time, "OK", list(reply))


def broken(old="", new="", calls=(), rows=FILES, share_bytes=25):
    record = Record()
    record.read_lines("worker", TRUE_LINES.replace(old, new))
    record.events[1, 7].rows = rows
    record.manifests = [(0, {"complete": True, "files": []})]
    record.calls = [call("put", 0, last=share_bytes, run=3), *calls]
    return {promise for promise, _ in run_rules.violations(record, 1000)}


class RulesTest(unittest.TestCase):
    def test_a_true_record_passes(self):
        scan = call("scan", S, 0, 9, reply=["7:0:5", "7:1:5", "7:2:5", "7:3:5"])
        self.assertEqual(broken(calls=[scan, call("block", 9 * S, reply=LEDGER)]), set())

    def test_false_answers_to_readouts_and_workers(self):
        for promise, old, new in [
            ("OUTCOME", "saved 1 7 3 3 SAVED\n", ""),
            ("CLOSED", "3 SAVED", "3 EVENT_CLOSED"),
            ("DURABLE", "first 0:5", "first 0:-1"),
            ("COMPLETE", "a 1 - -", "a 1 MARKED 3"),
            ("STAGES", "first 0:5", "other 0:5"),
            ("STAGES", "10 OK", "10 STALE_TOKEN"),
            ("ONE_CLAIM", "11 b 1", "11 a 1"),
            ("FENCING", f"{3 * S} 10", f"{6 * S} 10"),
            ("LEASE", "10 OK", "10 STALE_TOKEN"),
            ("RENEWED", "11 OK", "11 STALE_TOKEN"),
            ("RETRY", "10 OK\n", f"10 OK\noutcome 1 7 {8 * S} 10 STALE_TOKEN\n"),
            ("VERDICT", f"outcome 1 7 {7 * S} 11 OK\n", ""),
            ("HELD", f"{2 * S} {S}", "9 8"),
        ]:
            with self.subTest(new):
                self.assertIn(promise, broken(old, new))

    def test_false_answers_to_operators(self):
        for promise, false in [
            ("HELD", call("hold", S, name="b")),
            ("SPAN", call("span", 5 * S + 1, 0, 9, "nova")),
            ("ENDED", call("ended", S, reply=["1"])),
            ("READ", call("scan", S, 0, 9, reply=["7:0:5"])),
            ("BLOCK", call("close_block", 0)),
            ("BLOCK", call("block", 9 * S, reply=[w.replace("calib", "mu") for w in LEDGER])),
            ("LEDGER", call("block", 9 * S, reply=[*LEDGER[:-1], "1"])),
            ("HEAD_START", call("claim", S, reply=["4:65537", "5:131073"], run=4)),
        ]:
            with self.subTest(false):
                self.assertIn(promise, broken(calls=[false]))

    def test_a_deleted_event_that_is_read(self):
        scan = call("scan", 8 * S, 0, 9, reply=["7:0:5"])
        self.assertEqual(broken("keep", "delete", [scan], []), {"FINAL"})

    def test_false_files(self):
        self.assertEqual(broken(rows=[]), {"PROGRESS"})
        self.assertEqual(broken(rows=[Row("calib", "first", {0: 5})]), {"KEPT"})
        self.assertEqual(broken(rows=[Row("calib", "second", {})]), {"PARTIAL"})

    def test_a_share_that_is_ignored(self):
        self.assertEqual(broken(share_bytes=100), {"SHARE"})
