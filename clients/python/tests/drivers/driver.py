"""What the drivers share. The scenarios that they serve are in the gateway's tests."""

import os
import sys
from collections.abc import Iterator


def say(*words: object) -> None:
    """Prints one whole line at once, from any thread or signal handler."""
    os.write(1, (" ".join(map(str, words)) + "\n").encode())


def commands() -> Iterator[list[str]]:
    """The words of each line of the input, until that ends."""
    return (line.split() for line in sys.stdin)
