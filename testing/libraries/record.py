"""What the programs sent and got back. Times are nanoseconds of the machine's monotonic clock."""

import hashlib
import json
from collections import defaultdict, namedtuple
from dataclasses import dataclass, field

import h5py

STAGES = ("a", "b", "c", "archive")
SUBDETECTORS = frozenset(range(4))
PARTIAL_STREAMS = {"calib": {0}, "tla": set(), "burst": {2, 3}}
SPAN_STREAMS = {"nova", "burst"}
BLOCK_SIZE = 200
FIRST_EVENTS = {1: 0, 2: 2**63 - 1008}  # The second crosses the sign bit.
CLAIM_AFTER_NS = 300_000_000
LEASE_S = 6
SHARE_PERCENT = 10

Call = namedtuple("Call", "command run first last name sent time answer reply")
Outage = namedtuple("Outage", "name began ended")
Put = namedtuple("Put", "time size")
Answer = namedtuple("Answer", "time name")
Verdict = namedtuple("Verdict", "time kind where result")
Row = namedtuple("Row", "stream result sizes")
# In a loop, `sent` is 0. `sizes` has -1 for wrong bytes, and is None if a read failed.
Claim = namedtuple(
    "Claim", "worker time sent token stage attempt incomplete missing freed streams result sizes"
)


@dataclass
class Event:
    puts: dict = field(default_factory=dict)
    put_answers: dict = field(default_factory=lambda: defaultdict(list))
    claims: list = field(default_factory=list)
    verdicts: dict = field(default_factory=dict)
    outcomes: dict = field(default_factory=lambda: defaultdict(list))
    rows: list = field(default_factory=list)

    def saved(self, before=float("inf")):
        """The sizes by subdetector. A writer resends until it knows, so nothing else is stored."""
        return {
            subdetector: put.size
            for subdetector, put in self.puts.items()
            if any(a.name == "SAVED" and a.time < before for a in self.put_answers[subdetector])
        }


class Record:
    def __init__(self):
        self.events = defaultdict(Event)
        self.calls, self.outages, self.manifests, self.hashes = [], [], [], {}

    def done(self, command, run):
        return [call for call in self.calls if call[:2] == (command, run) and call.answer == "OK"]

    def read_programs(self, folder):
        for path in folder.glob("*.out"):
            self.read_lines(path.name.split(".")[0], path.read_text())
        for event in self.events.values():
            event.claims.sort(key=lambda claim: claim.token)

    def read_lines(self, worker, text):
        for line in text.split("\n")[:-1]:
            kind, run, event, time, *rest = ("" if word == "-" else word for word in line.split())
            _add(self.events[int(run), int(event)], worker, int(time), [kind, *rest])

    def read_manifests(self, folder):
        paths = folder.glob("run-1/_manifests/*.json")
        self.manifests = [(int(p.name.split("-")[1]), json.loads(p.read_text())) for p in paths]

    def read_files(self, folder):
        for path in folder.glob("run-1/*/*.h5"):
            digest = hashlib.sha256(path.read_bytes()).hexdigest()
            self.hashes[str(path.relative_to(folder))] = digest
            with h5py.File(path) as file:
                tables = {name: file[name][:] for name in file}
            for i, event in enumerate(tables["event"].tolist()):
                self.events[1, event].rows.append(_row(path.parent.name, tables, i, event))


def pairs(text):
    return [item.split(":") for item in _items(text)]


def _items(text):
    return text.split(",") if text else []


def _add(event, worker, time, words):
    match words:
        case "put", subdetector, size:
            event.puts[int(subdetector)] = Put(time, int(size))
        case "saved", subdetector, answer:
            event.put_answers[int(subdetector)].append(Answer(time, answer))
        case "verdict", token, *verdict:
            event.verdicts[int(token)] = Verdict(time, *verdict)
        case "outcome", token, answer:
            event.outcomes[int(token)].append(Answer(time, answer))
        case "claim", sent, token, stage, attempt, why, missing, freed, streams, result, sizes:
            grant = (worker, time, int(sent), int(token), stage, int(attempt), why)
            absent = [set(map(int, _items(each))) for each in (missing, freed)]
            sizes = None if sizes == "?" else {int(s): int(size) for s, size in pairs(sizes)}
            event.claims.append(Claim(*grant, *absent, frozenset(_items(streams)), result, sizes))
        case _:
            raise ValueError(f"{worker} printed {words}")


def _row(stream, tables, i, event):
    def cut(prefix, at):
        start = int(tables[prefix + "offset"][at])
        return tables[prefix + "data"][start : start + int(tables[prefix + "length"][at])].tobytes()

    sizes = {}
    for subdetector in SUBDETECTORS:
        if tables["state"][i, subdetector] == 0:
            data, unit = cut("", (i, subdetector)), b"1/%d/%d;" % (event, subdetector)
            right = data == (unit * (len(data) // len(unit) + 1))[: len(data)]
            sizes[subdetector] = len(data) if right else -1
    return Row(stream, cut("result_", i).decode(), sizes)
