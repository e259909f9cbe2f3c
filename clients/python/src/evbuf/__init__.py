"""Put fragments into an evbuf cluster and claim its events, through `evbuf gateway`."""

from evbuf._client import Client
from evbuf._values import (
    Action,
    Answer,
    Claim,
    Fragment,
    HeldEvent,
    Holder,
    Ledger,
    Outcome,
    RefusedError,
    Sample,
    StaleTokenError,
)
from evbuf._worker import Worker
from evbuf._writer import Writer

__all__ = [
    "Action",
    "Answer",
    "Claim",
    "Client",
    "Fragment",
    "HeldEvent",
    "Holder",
    "Ledger",
    "Outcome",
    "RefusedError",
    "Sample",
    "StaleTokenError",
    "Worker",
    "Writer",
]
