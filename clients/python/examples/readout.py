"""A readout that stands in for all of a run's subdetectors.

Usage: readout.py RUN SUBDETECTORS EVENTS
"""

import sys
import time
from collections import deque

import numpy as np

import evbuf

FRAGMENT_WORDS = 256  # Of 8 bytes.
BATCH_FRAGMENTS = 512
BATCHES_IN_FLIGHT = 8

Batch = list[tuple[int, int, memoryview]]


def digitise(first: int, end: int, subdetectors: int) -> Batch:
    """Word i of a fragment is event + subdetector + i, so that a filter can check it."""
    events, sources = np.divmod(np.arange(first, end), subdetectors)
    words = ((events + sources)[:, None] + np.arange(FRAGMENT_WORDS)).astype("<u8")
    return list(zip(events.tolist(), sources.tolist(), (row.data for row in words), strict=True))


def settle_oldest(client: evbuf.Client, run: int, in_flight: deque[Batch]) -> None:
    """A fragment is held until it is saved, and sent again if that may help."""
    again = []
    for fragment, outcome in zip(in_flight.popleft(), client.receive_outcomes(), strict=True):
        if outcome.ok:
            continue
        if not outcome.answer.retryable:
            raise evbuf.RefusedError(*outcome)
        again.append(fragment)
    if again:
        time.sleep(0.1)
        client.send_batch(run, again)
        in_flight.append(again)


def main(run: int, subdetectors: int, events: int) -> None:
    total = events * subdetectors
    in_flight: deque[Batch] = deque()
    with evbuf.Client.from_environment() as client:
        client.prepare(run)
        start = time.monotonic()
        for first in range(0, total, BATCH_FRAGMENTS):
            while len(in_flight) >= BATCHES_IN_FLIGHT:
                settle_oldest(client, run, in_flight)
            in_flight.append(digitise(first, min(first + BATCH_FRAGMENTS, total), subdetectors))
            client.send_batch(run, in_flight[-1])
        while in_flight:
            settle_oldest(client, run, in_flight)
    print(f"saved {total} fragments, {total / (time.monotonic() - start):.0f} a second")


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*map(int, sys.argv[1:]))
