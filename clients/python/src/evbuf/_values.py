"""What calls take and give."""

from __future__ import annotations

import enum
from dataclasses import dataclass, field
from typing import NamedTuple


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
    OVERLOADED = enum.auto()
    WRONG_CLUSTER = enum.auto()

    @property
    def retryable(self) -> bool:
        """Whether sending the same call again may succeed."""
        return self in (
            Answer.FULL,
            Answer.OVERLOADED,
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


class Action(NamedTuple):
    """What to do with a claim, for `Client.act`."""

    words: tuple[str | int, ...]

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
    def keep(cls, claim: Claim, stream: str = "") -> Action:
        return cls(("EV.KEEP", claim.run, claim.event, claim.token, stream))
