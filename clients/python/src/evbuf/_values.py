"""What calls take and give."""

from __future__ import annotations

import enum
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, NamedTuple

from evbuf._buffers import view_of, word_of

if TYPE_CHECKING:
    from typing_extensions import Buffer


class Answer(enum.Enum):
    """Every answer that a call can end in."""

    OK = enum.auto()
    SAVED = enum.auto()
    CONFLICT = enum.auto()
    FINISHED = enum.auto()
    EVENT_CLOSED = enum.auto()
    RUN_CLOSED = enum.auto()
    FULL = enum.auto()
    NO_MAJORITY = enum.auto()
    UNKNOWN = enum.auto()
    INVALID = enum.auto()
    STALE_TOKEN = enum.auto()
    DENIED = enum.auto()
    DAMAGED = enum.auto()
    WRONG_CLUSTER = enum.auto()
    TOO_LATE = enum.auto()
    WRONG_TYPE = enum.auto()

    @property
    def retryable(self) -> bool:
        """Whether sending the same call again may succeed."""
        return self in (
            Answer.FULL,
            Answer.NO_MAJORITY,
            Answer.UNKNOWN,
            Answer.DAMAGED,
        )


class Outcome(NamedTuple):
    """How one fragment or action of a batch ended."""

    answer: Answer
    message: str = ""

    @property
    def ok(self) -> bool:
        return self.answer is Answer.SAVED or self.answer is Answer.OK

    @property
    def overloaded(self) -> bool:
        """Whether it is `FULL` because calls come too fast, although the buffer has room."""
        return self.answer is Answer.FULL and self.message.startswith("OVERLOADED ")

    @property
    def stopped(self) -> bool:
        """Whether the fragment's group has had no owner for 3 s or more."""
        return self.message.startswith("STOPPED ")


class RefusedError(Exception):
    """A call ended in an answer other than success. After `UNKNOWN` it may have taken effect."""

    def __init__(self, answer: Answer, message: str) -> None:
        super().__init__(answer, message)
        self.answer = answer
        self.message = message

    def __str__(self) -> str:
        return f"{self.answer.name} {self.message}"


class StaleTokenError(RefusedError):
    """The claim has ended, and another worker may hold the event. Discard your result."""


class Loss(NamedTuple):
    """A writer's fragment that ended unsaved, or in doubt."""

    event: int
    subdetector: int
    outcome: Outcome


class LostError(RefusedError):
    """A writer has let go of these fragments. The answer is the first one's.

    `count` also has those that are too many and too old to list: over 65,536 of one thread.
    """

    def __init__(self, losses: list[Loss], count: int) -> None:
        event, subdetector, outcome = losses[0]
        more = f" (and {count - 1} more fragments)" if count > 1 else ""
        key = f"event {event}, subdetector {subdetector}{more}"
        super().__init__(outcome.answer, f"{key}: {outcome.message}")
        self.losses = losses
        self.count = count

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (self.losses, self.count)


class Fragment(NamedTuple):
    """One subdetector's data for one event."""

    event: int
    subdetector: int
    data: bytes


@dataclass(frozen=True, slots=True)
class Claim:
    """A lease on one event. Outside a worker loop, only `Client.renew` renews it."""

    run: int
    event: int
    token: int
    attempt: int
    incomplete: str | None
    """Why the event went on without all its fragments, such as "TIMED_OUT"."""
    missing: list[int]
    left_out: list[int]
    quarantined: bool
    stream: str
    fragments: dict[int, bytes] = field(repr=False)
    """By subdetector. `numpy.frombuffer` views one without a copy."""
    failed_workers: list[int] = field(default_factory=list)
    """The last filters that released it or let its lease run out."""
    result: bytes = field(default=b"", repr=False)
    """What the filter that kept it or passed it on saved with it."""
    freed: list[int] = field(default_factory=list)
    """The subdetectors whose fragments its keep freed, as none of its streams needs them."""
    type: str = ""
    """Its trigger type, in a run that has types."""

    @property
    def streams(self) -> list[str]:
        """A kept event's streams. In `stream` they have commas between them."""
        return list(dict.fromkeys(self.stream.split(","))) if self.stream else []


class _SampleItems(NamedTuple):
    event: int
    fragments: dict[int, bytes]
    truncated: bool
    """Whether further fragments follow, which `Client.scan` can read."""


class Sample(_SampleItems):
    """A complete event that was read without a claim."""

    type: str = ""
    """Its trigger type, in a run that has types. It is not among the tuple's items."""


class BlockLedger(NamedTuple):
    """A block's account. Its state is open, closed or final. `begun` is the sum of the next five.

    Events are listed as in "7,64-127", or are None if they are too scattered.
    """

    state: str
    events: str
    begun: int
    unfiltered: int
    kept: int
    deleted: int
    archived: int
    discarded: int
    missing: int
    incomplete: int
    salvaged: bool
    streams: dict[str, int]
    missing_events: str | None = None
    incomplete_events: str | None = None


class Ledger(NamedTuple):
    """Where a span's events are. `begun` is the sum of the next six."""

    begun: int
    filling: int
    ready: int
    claimed: int
    kept: int
    quarantined: int
    finished: int
    uncertain: int
    """How many more may have begun and finished, too long ago to tell."""
    finished_through: int | None
    """The number up to which all that had begun before the call are finished."""


class TypeLedger(NamedTuple):
    """Where one trigger type's events are. `begun` is the sum of the others."""

    begun: int
    filling: int
    ready: int
    claimed: int
    kept: int
    finished: int


class BusySignal(NamedTuple):
    """Whether the trigger should pause. It holds for the whole cluster, or for one run."""

    busy: bool
    cause: str | None
    """One of "FULL", "OVERLOADED", "STOPPED" and "SHARE", if it is busy."""
    fill: float
    """Of the fullest node. New events are refused at 1."""

    def __bool__(self) -> bool:
        return self.busy


class UnclosedWriter(NamedTuple):
    """It ended without a close, and so may have taken fragments that it never sent."""

    name: str
    after_event: int | None
    """The highest of which it is known to have saved a fragment."""


class RunSummary(NamedTuple):
    """What a run has cost the detector. A put that is sent again and refused again counts again."""

    started_ms: int
    """Since 1970, or 0 if it wasn't recorded."""
    stopped_ms: int
    """Likewise, and 0 while the run is open."""
    busy_full_ms: int
    busy_overloaded_ms: int
    refused_full: int
    refused_overloaded: int
    refused_no_majority: int
    refused_closed: int
    in_doubt: int
    busy_stopped_ms: int
    event_spacing: int
    """How far apart its event numbers were, or 0 if it had too few to tell."""
    unclosed: int
    """How many writers ended without a close."""
    unclosed_writers: list[UnclosedWriter]
    """The latest of them."""


class RunInfo(NamedTuple):
    """A run's record. Its state is "OPEN", "CLOSING" or "CLOSED"."""

    run: int
    state: str
    identity: str
    subdetectors: int
    names: list[str]
    labels: dict[str, str]
    types: list[str]
    partial_streams: list[str]
    stages: list[str]
    held: list[str]
    endings: list[str]
    """The closes that are under way, in words."""
    event_spacing: int
    range_width: int
    block_size: int
    incomplete_after_ms: int
    full_after_ms: int
    retry_window_ms: int
    claim_after_ms: int
    head_start_ms: int
    quarantine_after: int
    max_fill_percent: int
    max_stopped_percent: int


class Holder(NamedTuple):
    """Who has claimed an event."""

    worker: int
    archiver: bool
    attempt: int
    renewals: int
    lease_left_ms: int


class HeldEvent(NamedTuple):
    """An event that is filling or claimed."""

    event: int
    age_ms: int
    missing: list[int]
    holder: Holder | None


class Action(NamedTuple):
    """What to do with a claim, for `Client.act`."""

    words: tuple[str | int | bytes, ...]

    @classmethod
    def renew(cls, claim: Claim) -> Action:
        return cls(("EV.RENEW", claim.run, claim.event, claim.token))

    @classmethod
    def release(cls, claim: Claim) -> Action:
        return cls(("EV.RELEASE", claim.run, claim.event, claim.token))

    @classmethod
    def give_back(cls, claim: Claim) -> Action:
        return cls(("EV.GIVEBACK", claim.run, claim.event, claim.token))

    @classmethod
    def delete(cls, claim: Claim) -> Action:
        return cls(("EV.DELETE", claim.run, claim.event, claim.token))

    @classmethod
    def keep(cls, claim: Claim, stream: str | Iterable[str] = "", result: Buffer = b"") -> Action:
        """In up to 16 streams, with a result of up to 16 KiB, which is copied."""
        streams = stream if isinstance(stream, str) else ",".join(stream)
        return cls._with_result("EV.KEEP", claim, streams, result)

    @classmethod
    def pass_on(cls, claim: Claim, stage: str = "", result: Buffer = b"") -> Action:
        """To a later filter stage, by default the next, with a result as for `keep`."""
        return cls._with_result("EV.PASS", claim, stage, result)

    @classmethod
    def _with_result(cls, verb: str, claim: Claim, where: str, result: Buffer) -> Action:
        word_of(where)  # So a bad name fails its own handler, and not a batch of verdicts.
        words = (verb, claim.run, claim.event, claim.token, where)
        data = result if type(result) is bytes else view_of(result).tobytes()
        return cls((*words, data) if data else words)
