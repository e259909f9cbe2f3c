"""A filter that checks the example readout's data, keeps one event in 100 and deletes the rest.

It stops after so many events, or else at SIGTERM.
"""

import argparse
import signal
import struct
import time

import numpy as np

import evbuf

RAMP = np.arange(256, dtype="<u8")


def decide(claim: evbuf.Claim) -> evbuf.Action:
    for subdetector, data in claim.fragments.items():
        words = np.frombuffer(data, dtype="<u8")  # A view, not a copy.
        if not np.array_equal(words, RAMP + np.uint64(claim.event + subdetector)):
            raise ValueError(f"event {claim.event} has wrong data from subdetector {subdetector}")
    if claim.missing:  # An event that lacks only left-out subdetectors is filtered as usual.
        return evbuf.Action.keep(claim, "incomplete")
    if claim.event % 100 == 0:
        size = sum(len(data) for data in claim.fragments.values())
        # Only the last stage's result is stored, so it includes the earlier one.
        result = bytes(claim.result) + struct.pack("<QQ", claim.event, size)
        return evbuf.Action.keep(claim, "physics", result)
    return evbuf.Action.delete(claim)


def main(events: int | None, stage: str) -> None:
    finished = 0

    def count(verdict: evbuf.Action, outcome: evbuf.Outcome) -> None:
        """After a refusal, such as `STALE_TOKEN`, the event is another claim's to finish."""
        nonlocal finished
        finished += outcome.ok
        if finished == events:
            worker.stop()

    def give_up(claim: evbuf.Claim, error: BaseException) -> None:
        """What a callback raises stops the worker, and is raised again at its end."""
        raise error

    start = time.monotonic()
    with (
        evbuf.Client.from_environment() as client,
        client.work(
            decide, 32, stage=stage, lease_ms=3_000, on_outcome=count, on_error=give_up
        ) as worker,
    ):
        signal.signal(signal.SIGTERM, lambda *_: worker.stop())
        worker.wait()
    print(f"finished {finished} events, {finished / (time.monotonic() - start):.0f} a second")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("events", type=int, nargs="?")
    parser.add_argument("--stage", default="", help="by default, each run's first")
    main(**vars(parser.parse_args()))
