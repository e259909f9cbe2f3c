"""The gateway's commands as methods."""

from __future__ import annotations

import json
import os
from collections.abc import Iterable, Iterator, Mapping
from operator import index
from pathlib import Path
from typing import TYPE_CHECKING, Any

from evbuf._buffers import word_of
from evbuf._busy_watch import BusyWatch, ask_busy
from evbuf._link import Link, PasswordFile, checked
from evbuf._loop import LoopOptions, OnVerdict, log_refusal
from evbuf._resp import outcome_of, outcomes_of, put_command
from evbuf._socket import is_path
from evbuf._source import Source
from evbuf._values import (
    Action,
    BlockLedger,
    BusySignal,
    Claim,
    Fragment,
    HeldEvent,
    Holder,
    Ledger,
    Outcome,
    RunInfo,
    RunSummary,
    Sample,
    TypeLedger,
    UnclosedWriter,
)
from evbuf._worker import Handler, OnError, Worker, log_error
from evbuf._writer import OnOutcome, Writer

if TYPE_CHECKING:
    from typing_extensions import Buffer

DEFAULT_PORT = 7480
DEFAULT_TIMEOUT_S = 30


class Client:
    """One connection to a gateway, and so one worker.

    Threads that share it take turns, except in `read`. A forked child makes its own connection.

    A single call raises `RefusedError` unless it succeeds; a batch gives an `Outcome` for each
    item. After `ConnectionError` the calls in flight are in doubt. All are safe to send again, and
    the next call reconnects.
    """

    def __init__(
        self,
        host: str = "127.0.0.1",
        port: int = DEFAULT_PORT,
        *,
        password: str | Path | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        name: str | None = None,
    ) -> None:
        """`ca_file` turns TLS on. `timeout_s` bounds each call, on top of a claim's wait.

        A `host` that starts with a slash is the path of a Unix socket, which has no TLS.
        A `Path` as the password names its file, which each new connection reads again.
        `name` is what the status calls this readout or worker, by default host:pid.
        """
        secret = PasswordFile(password) if isinstance(password, Path) else password
        self._link = Link(host, port, secret, ca_file, timeout_s, name)

    @classmethod
    def from_environment(
        cls, *, timeout_s: float = DEFAULT_TIMEOUT_S, name: str | None = None
    ) -> Client:
        """Reads EVBUF_GATEWAY, EVBUF_PASSWORD_FILE, EVBUF_CA_FILE and EVBUF_NAME."""
        address = os.environ.get("EVBUF_GATEWAY", f"127.0.0.1:{DEFAULT_PORT}")
        host, _, port = (address, "", "0") if is_path(address) else address.rpartition(":")
        if not host or not port.isdecimal():
            raise ValueError(f"EVBUF_GATEWAY must be HOST:PORT or /PATH, not {address!r}")
        password_file = os.environ.get("EVBUF_PASSWORD_FILE")
        return cls(
            host.strip("[]"),
            int(port),
            password=Path(password_file) if password_file else None,
            ca_file=os.environ.get("EVBUF_CA_FILE"),
            timeout_s=timeout_s,
            name=name or os.environ.get("EVBUF_NAME"),
        )

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._link.close()

    def prepare(self, run: int) -> None:
        """Has the gateway connect to the run's nodes, so that the first burst doesn't wait."""
        self._link.call("EV.PREPARE", index(run))

    def writer(
        self, run: int, *, on_outcome: OnOutcome | None = None, buffer_bytes: int = 64 << 20
    ) -> Writer:
        """A readout's way to put, with this client's settings and a connection of its own.

        `on_outcome` gets each fragment's final outcome, once, on the writer's thread. What it
        raises, or without it the first refusal, is raised by the next `put`, `flush` or `close`.
        """
        return Writer(self._link.another(self._link.timeout_s / 3), run, on_outcome, buffer_bytes)

    def put(self, run: int, event: int, subdetector: int, data: Buffer, *, type: str = "") -> None:
        """Saves bytes, or any contiguous buffer, such as a NumPy array.

        `type` is the event's trigger type, in a run that has types.
        """
        checked(self.put_many(run, [(event, subdetector, data)], type=type)[0])

    def put_many(
        self, run: int, fragments: Iterable[tuple[int, int, Buffer]], *, type: str = ""
    ) -> list[Outcome]:
        """Saves up to 4,096 (event, subdetector, data), of one type and under 16 MiB in all."""
        command, size = put_command(run, fragments, type)
        return outcomes_of(self._link.call_encoded(command, 1)[0], size) if size else []

    def send_batch(
        self, run: int, fragments: Iterable[tuple[int, int, Buffer]], *, type: str = ""
    ) -> None:
        """As `put_many`, without waiting. Other calls must wait until none is in flight."""
        self._link.send_batch(*put_command(run, fragments, type))

    def receive_outcomes(self) -> list[Outcome]:
        """Waits for the outcomes of the oldest batch in flight."""
        return self._link.receive_outcomes()

    @property
    def batches_in_flight(self) -> int:
        return self._link.batches_in_flight

    @property
    def worker(self) -> int:
        """Its number in `Claim.failed_workers`. It stays the same when the client reconnects."""
        return self._link.worker

    def watch_busy(self, run: int | None = None) -> BusyWatch:
        """A trigger's way to follow the busy signal, with a connection of its own.

        A run's signal is also up while that run has nearly used up its share of the buffer.
        """
        return BusyWatch(self._link.another(), None if run is None else index(run))

    def busy(self, run: int | None = None) -> BusySignal:
        """Whether the trigger should pause."""
        return self.wait_for_busy(True, 0, run)

    def wait_for_busy(self, wanted: bool, wait_ms: int, run: int | None = None) -> BusySignal:
        """Returns once the signal is up, or down, as wanted, or else after the wait."""
        return ask_busy(self._link, wanted, index(wait_ms), None if run is None else index(run))

    def fill(self) -> float:
        """How full the fullest node is now. New events are refused at 1."""
        return int(self._link.call("EV.FILL")) / 1000

    def get(self, run: int, event: int, subdetector: int) -> bytes | None:
        data: bytes | None = self._link.call("EV.GET", index(run), index(event), index(subdetector))
        return data

    def scan(
        self, run: int, first_event: int, last_event: int, subdetectors: Iterable[int] | None = None
    ) -> Iterator[Fragment]:
        """The fragments of a span of events, both ends included, in key order."""
        selection = _selection(subdetectors)
        resume = [index(first_event), 0]
        while resume:
            span = (resume[0], index(last_event), "FROM", resume[1])
            resume, page = self._link.call("EV.SCAN", index(run), *span, "WITH", selection)
            for event, subdetector, data in page:
                yield Fragment(int(event), subdetector, data)

    def work(
        self,
        handler: Handler,
        slots: int = 1,
        *,
        lease_ms: int = 30_000,
        longest_hold_ms: int = 600_000,
        subdetectors: Iterable[int] | None = None,
        kept: bool = False,
        stage: str = "",
        run: int | range | None = None,
        types: str | Iterable[str] = (),
        on_outcome: OnVerdict = log_refusal,
        on_error: OnError = log_error,
    ) -> Worker:
        """Starts a worker loop, with a thread for each slot and two connections of its own.

        The handler returns its verdict, such as `Action.delete(claim)`, or None to send nothing.
        If it raises, `on_error` hears of that and the event is released. `on_outcome` gets each
        verdict's final outcome, on a thread of its own. Leases are renewed for up to
        `longest_hold_ms`.
        """
        if not callable(handler):
            raise TypeError(f"a worker needs a handler, not {handler!r}")
        options = _claim_options(self.worker, lease_ms, subdetectors, kept, run, stage, types)
        loop = self._loop(slots, options, lease_ms, longest_hold_ms, on_outcome)
        return Worker(loop, handler, on_error)

    def source(
        self,
        slots: int = 1,
        *,
        lease_ms: int = 30_000,
        longest_hold_ms: int = 600_000,
        subdetectors: Iterable[int] | None = None,
        kept: bool = False,
        stage: str = "",
        run: int | range | None = None,
        types: str | Iterable[str] = (),
        on_outcome: OnVerdict = log_refusal,
    ) -> Source:
        """Starts a worker loop that has no handler. The options are those of `work`."""
        options = _claim_options(self.worker, lease_ms, subdetectors, kept, run, stage, types)
        loop = self._loop(slots, options, lease_ms, longest_hold_ms, on_outcome)
        return Source(loop, lease_ms / 1000, longest_hold_ms / 1000)

    def _loop(
        self,
        slots: int,
        options: list[object],
        lease_ms: int,
        longest_hold_ms: int,
        on_outcome: OnVerdict,
    ) -> LoopOptions:
        # A gateway that returns after four fifths of a lease must be reached within a tenth of one.
        silence_s = lease_ms / 1000 / 20
        links = self._link.another(silence_s), self._link.another(silence_s)
        words = [*options, "HOLD", index(longest_hold_ms)]
        return LoopOptions(links, words, _claim, index(slots), on_outcome)

    def claim(
        self,
        count: int = 1,
        *,
        lease_ms: int = 30_000,
        wait_ms: int = 5_000,
        subdetectors: Iterable[int] | None = None,
        kept: bool = False,
        stage: str = "",
        run: int | range | None = None,
        types: str | Iterable[str] = (),
    ) -> list[Claim]:
        """Claims up to `count` ready (or kept) events, with all or the listed fragments.

        It returns as soon as there are any, or with none after `wait_ms`. With `run` it takes only
        the events of that run, or of that range of runs. `stage` names a later filter stage.
        With `types` it takes only events of those trigger types.
        """
        options = _claim_options(self.worker, lease_ms, subdetectors, kept, run, stage, types)
        return _claim_on(self._link, count, wait_ms, options)

    def claim_event(
        self,
        run: int,
        event: int,
        *,
        lease_ms: int = 30_000,
        subdetectors: Iterable[int] | None = None,
        kept: bool = False,
        stage: str = "",
    ) -> Claim | None:
        """Claims one chosen event, if it is waiting now."""
        options = _claim_options(self.worker, lease_ms, subdetectors, kept, run, stage)
        return next(iter(_claim_on(self._link, 1, 0, [*options, "EVENT", index(event)])), None)

    def sample(
        self,
        run: int,
        count: int = 1,
        subdetectors: Iterable[int] | None = None,
        *,
        types: str | Iterable[str] = (),
    ) -> list[Sample]:
        """Reads up to `count` of the newest complete events, without claiming them."""
        options = ("COUNT", index(count), "WITH", _selection(subdetectors), *_type_option(types))
        return list(map(_sample, self._link.call("EV.SAMPLE", index(run), *options)))

    def read(self, claim: Claim, subdetectors: Iterable[int] | None = None) -> dict[int, bytes]:
        """Reads fragments that the claim didn't bring along. Up to 16 threads may read at once."""
        key = (claim.run, claim.event, claim.token)
        selection = _selection(subdetectors)
        return _mapping(self._link.call_concurrently("EV.READ", *key, "WITH", selection))

    def renew(self, claim: Claim) -> None:
        """Restarts the lease. Call it from the work itself, so that a hung filter loses it."""
        self._link.call(*Action.renew(claim).words)

    def release(self, claim: Claim) -> None:
        """Puts back an event that this worker couldn't finish, which counts against the event."""
        self._link.call(*Action.release(claim).words)

    def give_back(self, claim: Claim) -> None:
        """Puts back an event that this worker hasn't tried. Nothing counts against it."""
        self._link.call(*Action.give_back(claim).words)

    def delete(self, claim: Claim) -> None:
        self._link.call(*Action.delete(claim).words)

    def keep(self, claim: Claim, stream: str | Iterable[str] = "", result: Buffer = b"") -> None:
        """Keeps the event in up to 16 streams, and saves a result of up to 16 KiB with it."""
        self._link.call(*Action.keep(claim, stream, result).words)

    def pass_on(self, claim: Claim, stage: str = "", result: Buffer = b"") -> None:
        """Sends the event and a result on to a later filter stage, by default the next."""
        self._link.call(*Action.pass_on(claim, stage, result).words)

    def act(self, actions: Iterable[Action]) -> list[Outcome]:
        """Sends many actions at once."""
        return [outcome_of(each) for each in self._link.call_many([a.words for a in actions])]

    def open_run(
        self,
        run: int,
        subdetectors: int,
        *,
        event_spacing: int | None = None,
        incomplete_after_ms: int = 0,
        full_after_ms: int = 0,
        stages: Iterable[str] = (),
        held: bool | str = False,
        claim_after_ms: int = 0,
        max_fill_percent: int | None = None,
        head_start_ms: int = 0,
        block_size: int = 0,
        partial_streams: Iterable[str] = (),
        types: Iterable[str] = (),
        names: Iterable[str] = (),
        labels: Mapping[str, str] | None = None,
        quarantine_after: int | None = None,
        max_stopped_percent: int | None = None,
    ) -> None:
        """`event_spacing` is how far apart its event numbers are, on average.

        `names` has one for each subdetector from 0 on, or none.
        """
        settings = _run_settings(
            incomplete_after_ms, quarantine_after, max_stopped_percent, max_fill_percent
        )
        if block_size:
            settings += ["BLOCK-SIZE", index(block_size)]
        for stream in _listed(partial_streams):  # As in "calib=0-3,7" or "tla=none".
            settings += ["STREAM", stream]
        for each in _listed(types):  # As in "calib=0-3,7".
            settings += ["TYPE", each]
        for name in _listed(names):
            settings += ["NAME", name]
        for key, value in (labels or {}).items():
            if b"=" in word_of(key):
                raise ValueError(f"a label's key has no '=': {key!r}")
            settings += ["LABEL", word_of(key) + b"=" + word_of(value)]
        if head_start_ms:
            settings += ["HEAD-START", index(head_start_ms)]
        if listed := stages if isinstance(stages, str) else ",".join(stages):
            settings += ["STAGES", listed]
        if held:  # Every filter stage, or the one named.
            settings += ["HELD", "*" if held == 1 else held]
        if claim_after_ms:
            settings += ["CLAIM-AFTER", index(claim_after_ms)]
        if full_after_ms:
            settings += ["FULL-AFTER", index(full_after_ms)]
        if event_spacing is not None:
            settings += ["EVENT-SPACING", index(event_spacing)]
        self._link.order("EV.OPEN", index(run), index(subdetectors), *settings)

    def change_run(
        self,
        run: int,
        *,
        incomplete_after_ms: int | None = None,
        quarantine_after: int | None = None,
        max_stopped_percent: int | None = None,
        max_fill_percent: int | None = None,
    ) -> None:
        """Changes the given settings of an open run."""
        settings = _run_settings(
            incomplete_after_ms, quarantine_after, max_stopped_percent, max_fill_percent
        )
        self._link.order("EV.CHANGE", index(run), *settings)

    def close_run(self, run: int) -> None:
        self._link.order("EV.CLOSE", index(run))

    def end_run(self, run: int, last_event: int | None = None, *, wait_ms: int = 30_000) -> None:
        """Shuts out later events, and returns. The cluster closes the run after the wait."""
        self._link.order("EV.CLOSE", index(run), *_ending(last_event, wait_ms))

    def end_block(
        self, run: int, block: int, last_event: int | None = None, *, wait_ms: int = 30_000
    ) -> None:
        """As `end_run`, for a block. Later blocks go on."""
        self._link.order("EV.CLOSEBLOCK", index(run), index(block), *_ending(last_event, wait_ms))

    def hold_run(self, run: int, stage: str = "") -> None:
        """Has a stage give out no more claims. By default that is every filter stage."""
        self._link.order("EV.HOLD", index(run), stage)

    def resume_run(self, run: int, stage: str = "") -> None:
        self._link.order("EV.RESUME", index(run), stage)

    def keep_span(self, run: int, first_event: int, last_event: int, stream: str) -> None:
        """Archives every event of the span that isn't yet deleted, whatever the filters say."""
        self._link.order("EV.KEEPSPAN", index(run), index(first_event), index(last_event), stream)

    def close_block(self, run: int, block: int) -> None:
        """Closes a block and all earlier ones for good. The run stays open."""
        self._link.order("EV.CLOSEBLOCK", index(run), index(block))

    def block_ledger(self, run: int, block: int) -> BlockLedger:
        reply = _mapping(self._link.call("EV.BLOCK", index(run), index(block)))
        streams = {name.decode(): count for name, count in _mapping(reply.pop(b"streams")).items()}
        salvaged = bool(reply.pop(b"salvaged"))
        fields: dict[str, Any] = {
            name.decode().replace("-", "_"): value if isinstance(value, int) else value.decode()
            for name, value in reply.items()
        }
        return BlockLedger(**fields, salvaged=salvaged, streams=streams)

    def has_ended(self, run: int, *, kept: bool = False) -> bool:
        """Whether the run is closed, with nothing left for filters, or if `kept` for archivers."""
        return bool(self._link.call("EV.ENDED", index(run), *(["KEPT"] if kept else [])))

    def discard_run(self, run: int) -> int:
        """Gives up a closed run's unfiltered events for good, and counts them. Kept ones stay."""
        return int(self._link.order("EV.DISCARD", index(run), "CONFIRM"))

    def summary(self, run: int) -> RunSummary:
        fields = _mapping(self._link.call("EV.SUMMARY", index(run)))
        fields[b"unclosed-writers"] = list(map(_unclosed_writer, fields[b"unclosed-writers"]))
        return RunSummary(*(fields[name.replace("_", "-").encode()] for name in RunSummary._fields))

    def runs(self) -> dict[int, str]:
        """Every run that was ever opened, with its state."""
        states: dict[int, str] = {}
        start = 0
        while start < 2**32 and (page := self._link.call("EV.RUNS", "FROM", start)):
            states.update(_decoded(page))
            start = page[-1][0] + 1
        return states

    def run_info(self, run: int) -> RunInfo:
        fields = _mapping(_decoded(self._link.call("EV.RUN", index(run))))
        fields |= {"labels": _mapping(fields["labels"]), "partial-streams": fields["streams"]}
        return RunInfo(*(fields[name.replace("_", "-")] for name in RunInfo._fields))

    def status(self) -> dict[str, Any]:
        """As `evbuf status --json`, with the `state` and a `sentence` on whether data flows."""
        status: dict[str, Any] = json.loads(_mapping(self._link.call("EV.STATUS"))[b"json"])
        return status

    def ledger(self, run: int, first_event: int = 0, last_event: int = 2**64 - 1) -> Ledger:
        """Counts a span's events, both ends included."""
        span = (index(first_event), index(last_event))
        fields = _mapping(self._link.call("EV.LEDGER", index(run), *span))
        through = fields.pop(b"finished-through")
        counts = {name.decode(): count for name, count in fields.items()}
        return Ledger(**counts, finished_through=None if through is None else int(through))

    def type_ledgers(self, run: int) -> dict[str, TypeLedger]:
        """Counts a run's events by trigger type."""
        types = _mapping(self._link.call("EV.LEDGER", index(run))).get(b"types", [])
        return {
            name.decode(): TypeLedger(**{key.decode(): n for key, n in _mapping(counts).items()})
            for name, counts in _mapping(types).items()
        }

    def oldest_filling(self, run: int, count: int = 10) -> list[HeldEvent]:
        return _held(self._link.call("EV.OLDEST", index(run), "FILLING", index(count)))

    def oldest_claimed(self, run: int, count: int = 10) -> list[HeldEvent]:
        return _held(self._link.call("EV.OLDEST", index(run), "CLAIMED", index(count)))

    def take_back(self, run: int, event: int) -> bool:
        """Ends the event's claim, and says whether it had one."""
        return bool(self._link.order("EV.TAKEBACK", index(run), index(event)))


def _listed(texts: Iterable[str]) -> Iterable[str]:
    """One text is no list of its letters."""
    return [texts] if isinstance(texts, (str, bytes)) else texts


def _selection(subdetectors: Iterable[int] | None) -> str:
    if subdetectors is None:
        return "ALL"
    return ",".join(str(index(each)) for each in subdetectors) or "NONE"


def _ending(last_event: int | None, wait_ms: int) -> list[object]:
    last = [] if last_event is None else ["LAST-EVENT", index(last_event)]
    return [*last, "WAIT", index(wait_ms)]


def _type_option(types: str | Iterable[str]) -> list[object]:
    names = types if isinstance(types, str) else ",".join(types)
    return ["TYPE", names] if names else []


def _claim_options(
    worker: int,
    lease_ms: int,
    subdetectors: Iterable[int] | None,
    kept: bool,
    run: int | range | None,
    stage: str,
    types: str | Iterable[str] = (),
) -> list[object]:
    options: list[object] = ["LEASE", index(lease_ms), "WITH", _selection(subdetectors)]
    if isinstance(run, range):
        if run.step != 1 or not run:
            raise ValueError(f"runs must be consecutive, and one at least, not {run}")
        options += ["RUN", f"{run[0]}-{run[-1]}"]
    elif run is not None:
        options += ["RUN", index(run)]
    options += ["WORKER", worker, *(["KEPT"] if kept else [])]
    return [*options, *(["STAGE", stage] if stage else []), *_type_option(types)]


def _claim_on(link: Link, count: int, wait_ms: int, options: list[object]) -> list[Claim]:
    command = ("EV.CLAIM", "COUNT", index(count), "WAIT", index(wait_ms), *options)
    return [_claim(each) for each in link.call(*command, wait_s=max(0, wait_ms) / 1000)]


def _mapping(reply: Any) -> dict[Any, Any]:
    """In a map, names and values alternate."""
    return dict(zip(reply[::2], reply[1::2], strict=True))


def _decoded(reply: Any) -> Any:
    if isinstance(reply, list):
        return [_decoded(each) for each in reply]
    return reply if isinstance(reply, int) else reply.decode()


def _run_settings(
    incomplete_after_ms: int | None,
    quarantine_after: int | None,
    max_stopped_percent: int | None,
    max_fill_percent: int | None,
) -> list[object]:
    given = {
        "INCOMPLETE-AFTER": incomplete_after_ms,
        "QUARANTINE-AFTER": quarantine_after,
        "MAX-STOPPED": max_stopped_percent,
        "MAX-FILL": max_fill_percent,
    }
    return [word for name, n in given.items() if n is not None for word in (name, index(n))]


def _unclosed_writer(reply: Any) -> UnclosedWriter:
    fields = _mapping(reply)
    event = fields[b"after-event"]
    return UnclosedWriter(fields[b"name"].decode(), None if event is None else int(event))


def _sample(reply: Any) -> Sample:
    fields = _mapping(reply)
    sample = Sample(
        int(fields[b"event"]), _mapping(fields[b"fragments"]), bool(fields[b"truncated"])
    )
    sample.type = fields.get(b"type", b"").decode()
    return sample


def _held(reply: Any) -> list[HeldEvent]:
    return [
        HeldEvent(int(each[b"event"]), each[b"age-ms"], each[b"missing"], _holder(each))
        for each in map(_mapping, reply)
    ]


def _holder(fields: dict[Any, Any]) -> Holder | None:
    if b"worker" not in fields:
        return None
    return Holder(
        worker=int(fields[b"worker"]),
        archiver=bool(fields[b"archiver"]),
        attempt=fields[b"attempt"],
        renewals=fields[b"renewals"],
        lease_left_ms=fields[b"lease-left-ms"],
    )


def _claim(reply: Any) -> Claim:
    fields = _mapping(reply)
    return Claim(
        run=fields[b"run"],
        event=int(fields[b"event"]),
        token=int(fields[b"token"]),
        attempt=fields[b"attempt"],
        incomplete=None if fields[b"incomplete"] == b"NO" else fields[b"incomplete"].decode(),
        missing=fields[b"missing"],
        left_out=fields[b"left-out"],
        freed=fields.get(b"freed", []),
        type=fields.get(b"type", b"").decode(),
        quarantined=bool(fields[b"quarantined"]),
        stream=fields[b"stream"].decode(),
        result=fields.get(b"result", b""),
        failed_workers=list(map(int, fields[b"failed-workers"])),
        fragments=_mapping(fields[b"fragments"]),
    )
