"""Put fragments into an evbuf cluster and claim its events, through `evbuf gateway`."""

from evbuf._busy_watch import BusyWatch
from evbuf._client import Client
from evbuf._source import Source
from evbuf._values import (
    Action,
    Answer,
    BlockLedger,
    BusySignal,
    Claim,
    Fragment,
    HeldEvent,
    Holder,
    Ledger,
    Loss,
    LostError,
    Outcome,
    RefusedError,
    RunInfo,
    RunSummary,
    Sample,
    StaleTokenError,
    TypeLedger,
    UnclosedWriter,
)
from evbuf._worker import Worker
from evbuf._writer import Writer

__all__ = [
    "Action",
    "Answer",
    "BlockLedger",
    "BusySignal",
    "BusyWatch",
    "Claim",
    "Client",
    "Fragment",
    "HeldEvent",
    "Holder",
    "Ledger",
    "Loss",
    "LostError",
    "Outcome",
    "RefusedError",
    "RunInfo",
    "RunSummary",
    "Sample",
    "Source",
    "StaleTokenError",
    "TypeLedger",
    "UnclosedWriter",
    "Worker",
    "Writer",
]
