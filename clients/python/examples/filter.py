"""A filter that checks the example readout's data, keeps one event in 100 and deletes the rest.

Usage: filter.py EVENTS
"""

import sys
import time

import numpy as np

import evbuf

RAMP = np.arange(256, dtype="<u8")


def decide(claim: evbuf.Claim) -> evbuf.Action:
    """Work that may outlast the lease calls `client.renew(claim)` between its steps."""
    for subdetector, data in claim.fragments.items():
        words = np.frombuffer(data, dtype="<u8")  # A view, not a copy.
        if not np.array_equal(words, RAMP + np.uint64(claim.event + subdetector)):
            sys.exit(f"event {claim.event} has wrong data from subdetector {subdetector}")
    if claim.missing:  # An event that lacks only left-out subdetectors is filtered as usual.
        return evbuf.Action.keep(claim, "incomplete")
    if claim.event % 100 == 0:
        return evbuf.Action.keep(claim, "physics")
    return evbuf.Action.delete(claim)


def finish(client: evbuf.Client, actions: list[evbuf.Action]) -> int:
    """How many were accepted. After `STALE_TOKEN` or `FINISHED` there is nothing left to do."""
    accepted = 0
    while actions:
        again = []
        for action, outcome in zip(actions, client.act(actions), strict=True):
            if outcome.ok:
                accepted += 1
            elif outcome.answer.retryable:
                again.append(action)
            elif outcome.answer not in (evbuf.Answer.STALE_TOKEN, evbuf.Answer.FINISHED):
                raise evbuf.RefusedError(*outcome)
        actions = again
    return accepted


def main(events: int) -> None:
    finished = 0
    with evbuf.Client.from_environment() as client:
        start = time.monotonic()
        while finished < events:
            try:
                claims = client.claim(min(32, events - finished), lease_ms=3_000)
            except evbuf.RefusedError as refusal:
                if not refusal.answer.retryable:
                    raise
                continue
            finished += finish(client, [decide(claim) for claim in claims])
    print(f"finished {finished} events, {finished / (time.monotonic() - start):.0f} a second")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(int(sys.argv[1]))
