"""The trigger, and what the operators order.

Runs 1 and 2 flow through three stages. A real archiver ships run 1, and the libraries' workers take
what run 2 keeps. Run 3 fills its share. Run 5 has a head start on run 4, and both are claimed
only after the faults.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from record import BLOCK_SIZE, FIRST_EVENTS, SHARE_PERCENT, STAGES, SUBDETECTORS, Call
from testbed import LANGUAGES, until

AGAIN = ("UNKNOWN", "NO_MAJORITY")


class Operator:
    """One thread's calls, which go to each language in turn."""

    def __init__(self, testbed, name, calls, gateway=None):
        self._calls = calls
        how = {"name": f"-{name}", "piped": True, "gateway": gateway}
        self._programs = itertools.cycle(
            [testbed.program(language, "operator", "operator", **how) for language in LANGUAGES]
        )

    def __call__(self, command, run, first=0, last=0, name=""):
        """Repeats it until it has an answer, and records all the tries as one call."""
        sent = time.monotonic_ns()

        def attempt():
            program = next(self._programs)
            program.tell(command, run, first, last, name or "-")
            words = program.child.stdout.readline().split()
            return words[0] not in AGAIN and words

        answer, *reply = until(f"{command} {run} {first}", attempt)
        reply = ["" if word == "-" else word for word in reply]
        call = Call(command, run, first, last, name, sent, time.monotonic_ns(), answer, reply)
        self._calls.append(call)
        return call


class Load:
    def __init__(self, testbed, calls):
        self._testbed, self._calls = testbed, calls
        self._next = dict(FIRST_EVENTS)
        self._withheld = {run: [] for run in FIRST_EVENTS}
        self._share_events = itertools.count()
        self._stopping = threading.Event()
        testbed.callback(self._stopping.set)
        self._order = Operator(testbed, "main", calls)

    def start(self):
        self._order("open", 1, 100)
        self._order("open", 2, 60, 2000, "b")
        self._order("open", 3, SHARE_PERCENT, 0, "*")
        for run, head_start_ms in ((4, 0), (5, 600_000)):
            self._order("open", run, 100, head_start_ms)
            for event in range(0, 3000, 100):
                self._order("put", run, event, 10)
        self.fill_share()
        program = self._testbed.program
        self._readouts = [program(language, "readout", "readout") for language in LANGUAGES]
        self.workers = [
            program(language, "archiver", style, stage, 2)
            if stage == "archive"
            else program(language, "worker", style, stage, 1)
            for language, style, stage in itertools.product(LANGUAGES, ("loop", "batches"), STAGES)
        ]
        tasks = list(itertools.product((self._trigger, self._operate, self._observe), FIRST_EVENTS))
        threads, seed = ThreadPoolExecutor(len(tasks)), self._testbed.options.seed
        self._tasks = [
            threads.submit(task, run, Random(f"{seed}/{i}")) for i, (task, run) in enumerate(tasks)
        ]

    def fill_share(self):
        def is_refused():
            return self._order("put", 3, next(self._share_events) * 50, 100_000).answer != "OK"

        until("a full share", is_refused)

    def finish(self):
        """Run 2 ends in a discard, with events at a held stage."""
        order = self._order
        self._stopping.set()
        for task in self._tasks:
            task.result()
        order("hold", 2, name="c")
        for event in range(self._next[2], self._next[2] + 100):
            self._put(2, event, SUBDETECTORS, 100)
        for readout in self._readouts:
            readout.finish()
        order("close", 1)
        order("close", 2)
        order("span", 2, self._next[2] + 70, self._next[2] + 90, "nova")
        order("discard", 2)
        for run, name in itertools.product(FIRST_EVENTS, ("", "archive")):
            until(
                f"run {run}'s end", lambda r=run, n=name: order("ended", r, name=n).reply == ["1"]
            )
        for run, first in FIRST_EVENTS.items():
            for block in range(first // BLOCK_SIZE, self._next[run] // BLOCK_SIZE + 2):
                order("block", run, block)
        order("busy", 3)
        order("scan", 3, 0, 2**64 - 1)
        until("the last of runs 4 and 5", lambda: not order("claim", 4, last=5).reply)
        for worker in self.workers:
            worker.finish() if "loop" in worker.name else worker.kill()

    def _put(self, run, event, subdetectors, size):
        for subdetector in subdetectors:
            self._readouts[subdetector % 2].tell(run, event, subdetector, size)

    def _trigger(self, run, random):
        """Bursts, in which a few events are skipped, lack a fragment, are empty or are large."""
        while not self._stopping.wait(random.expovariate(self._testbed.options.rate / 20)):
            for event in range(self._next[run], self._next[run] + 10):
                draw = random.randrange(1000)
                size = 300_000 if draw == 999 else random.choice((0, 50, 500, 2000))
                if draw >= 20:
                    self._put(run, event, range(3) if draw < 40 else SUBDETECTORS, size)
                if draw < 40:
                    self._withheld[run].append(event)
            self._next[run] += 10

    def _operate(self, run, random):
        order = Operator(self._testbed, f"orders{run}", self._calls)
        unspanned, held = FIRST_EVENTS[run], None
        while not self._stopping.wait(random.uniform(0, 1)):
            draw, near = random.randrange(10), self._near(run, random)
            if held is not None and draw < 5:
                order("resume", run, name=held)
                held = None
            elif draw < 3:
                held = random.choice(("", *STAGES))
                order("hold", run, name=held)
            elif draw < 6:
                order("take_back", run, near)
            elif draw < 8:
                spans = sum(call[:2] == ("span", run) for call in self._calls)
                if near >= unspanned and spans < 60:
                    order("span", run, near, near + 60, random.choice(("nova", "burst")))
                    unspanned = near + 62
            elif (block := (near - 100) // BLOCK_SIZE) >= FIRST_EVENTS[run] // BLOCK_SIZE:
                order("close_block", run, block)
                order("block", run, block)
                while self._withheld[run]:
                    self._put(run, self._withheld[run].pop(), [3], 70)
        if held is not None:
            order("resume", run, name=held)

    def _observe(self, run, random):
        ask = Operator(self._testbed, f"reads{run}", self._calls)
        while not self._stopping.wait(0.2):
            near = self._near(run, random)
            ask("scan", run, near, near + 50)
            ask("block", run, random.randint(FIRST_EVENTS[run], near) // BLOCK_SIZE)
            ask("ended", run)

    def _near(self, run, random):
        return max(FIRST_EVENTS[run], self._next[run] - random.randrange(150))
