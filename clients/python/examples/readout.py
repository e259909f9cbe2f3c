"""A readout that stands in for all of a run's subdetectors.

Usage: readout.py RUN SUBDETECTORS EVENTS
"""

import sys
import time

import numpy as np

import evbuf

RAMP = np.arange(256, dtype="<u8")


def main(run: int, subdetectors: int, events: int) -> None:
    start = time.monotonic()
    # The writer raises if a fragment is refused for good, or if it is stuck for ten minutes.
    with evbuf.Client.from_environment(timeout_s=600).writer(run) as writer:
        for event in range(events):
            for subdetector in range(subdetectors):
                # Word i is event + subdetector + i, so that a filter can check it.
                writer.put(event, subdetector, (RAMP + np.uint64(event + subdetector)).data)
    total = events * subdetectors
    print(f"saved {total} fragments, {total / (time.monotonic() - start):.0f} a second")


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*map(int, sys.argv[1:]))
