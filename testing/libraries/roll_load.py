"""What goes on while the servers roll. Each `finish` yields what went wrong."""

import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import run_rules
from load import Operator
from record import SUBDETECTORS, Record
from testbed import LANGUAGES, PATIENCE_S, until


class MainLoad:
    """The workload without its faults, for longer. It has begun when the constructor returns."""

    def __init__(self, servers):
        options, self._folder = servers.options, servers.folder
        self._seconds = options.seconds
        self.longest_allowed_ms = servers.workload.get("readout_memory_ms", 2000)
        workload = self._folder / "workload.json"
        workload.write_text(json.dumps(servers.workload | {"seconds": self._seconds, "faults": []}))
        where = ["--connect", servers.seeds, "--run-offset", 100, "--scale", options.scale]
        report = ["--report", self._folder / "report.json"]
        command = [servers.launcher(options.java), "bench", workload, *where, *report]
        self._bench = servers.spawn("bench", "operator", command)
        until("the benchmark's first second", self._has_begun)
        self._began = time.monotonic() - 1

    def _has_begun(self):
        self._bench.send(0)
        return " s  whole " in (self._folder / "bench.1.out").read_text()

    def seconds_left(self):
        return self._seconds - (time.monotonic() - self._began)

    def note(self, what):
        print(f"{time.monotonic() - self._began:4.0f} s  {what}", flush=True)

    def finish(self):
        code = self._bench.child.wait(max(0, self.seconds_left()) + 2 * PATIENCE_S)
        if code in (0, 1):
            report = json.loads((self._folder / "report.json").read_text())
            shown = ("events_triggered", "refused_puts", "unknown_puts", "put_ms", "violations")
            print("Java:", ", ".join(f"{name}={report[name]}" for name in shown), flush=True)
            yield from report["shortfalls"] if code else ()
        if code:
            yield f"the benchmark ended with {code}: see bench.1.out and bench.log"


class LibraryLoad:
    """A readout and a worker in each language, on each gateway.

    The benchmark's many filters take from any run, so a kept span leads all events past them. Its
    archiver lets the few that it gets expire.
    """

    RUN = 2
    EVENTS_PER_S = 50
    FRAGMENT_BYTES = 2048

    def __init__(self, servers):
        self._servers, self._record = servers, Record()
        self._order = Operator(servers, "main", self._record.calls, gateway="old")
        self._order("open", self.RUN, 100)
        self._order("span", self.RUN, 0, 2**32, "nova")
        ways = list(itertools.product(LANGUAGES, servers.ports))

        def start(*words):
            return [
                servers.program(language, "operator", *words, name=f"-{gateway}", gateway=gateway)
                for language, gateway in ways
            ]

        self._readouts = start("readout")
        self._workers = start("loop", "archive", self.RUN)
        self._stopping = threading.Event()
        servers.callback(self._stopping.set)

    def begin(self):
        """Only after the benchmark, which refuses a cluster that holds events."""
        self._trigger = ThreadPoolExecutor(1).submit(self._put_events)

    def _put_events(self):
        for event in itertools.count():
            if self._stopping.wait(1 / self.EVENTS_PER_S):
                return
            for subdetector, readout in zip(SUBDETECTORS, self._readouts, strict=True):
                readout.tell(self.RUN, event, subdetector, self.FRAGMENT_BYTES)

    def finish(self, longest_allowed_ms):
        self._stopping.set()
        self._trigger.result()
        for readout in self._readouts:
            readout.finish()
        self._order("close", self.RUN)
        until("the end", lambda: self._order("ended", self.RUN, name="archive").reply == ["1"])
        for worker in self._workers:
            worker.finish()
        self._record.read_programs(self._servers.folder / "programs")
        for promise, what in run_rules.of_run(self._record, self.RUN):
            yield f"{promise}: {what}"
        waits_ms = [
            (answer.time - put.time) / 1e6
            for event in self._record.events.values()
            for subdetector, put in event.puts.items()
            for answer in event.put_answers[subdetector]
        ]
        print(f"C++ and Python: puts={len(waits_ms)}, longest_ms={max(waits_ms):.0f}", flush=True)
        if max(waits_ms) > longest_allowed_ms:
            yield f"a library's put took {max(waits_ms):.0f} ms"
