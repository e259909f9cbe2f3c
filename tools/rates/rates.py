"""The Python side of tools/library-rates, which describes the commands."""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import evbuf

BLOCK_EVENTS = 100
BLOCK_BYTES = 1 << 20


def put(client, run, events, fragments, size):
    value = b"x" * size
    with client.writer(run) as writer:
        for event in range(events):
            for subdetector in range(fragments):
                writer.put(event, subdetector, value)
    return 0


def put_blocks(client, run, events, fragments, size):
    rows = max(1, min(BLOCK_EVENTS, BLOCK_BYTES // size))
    block = memoryview(b"x" * size * rows).cast("B", (rows, size))
    with client.writer(run) as writer:
        for first in range(0, events, rows):
            for subdetector in range(fragments):
                writer.put_block(first, subdetector, block[: events - first])
    return 0


def work(client, run, events, fragments, handler_ms, asks=False):
    busy_s, all_handled = [], threading.Event()

    def handle(claim):
        start = time.monotonic()
        assert len(claim.fragments) == fragments
        if handler_ms:
            time.sleep(handler_ms / 1000)
        busy_s.append(time.monotonic() - start)
        if len(busy_s) >= events:
            all_handled.set()
        return evbuf.Action.delete(claim)

    def take(source):
        for claim in source:
            source.done(handle(claim))

    if asks:
        with client.source(32) as source, ThreadPoolExecutor(32) as pool:
            for _ in range(32 if handler_ms else 1):
                pool.submit(take, source)
            all_handled.wait()
            source.stop()
    else:
        with client.work(handle, 32):
            all_handled.wait()
    return sum(busy_s)


CALLS = {"put": put, "blocks": put_blocks, "work": work, "source": partial(work, asks=True)}


with evbuf.Client.from_environment() as connected:
    for command, *numbers in map(str.split, sys.stdin):
        print(CALLS[command](connected, *map(int, numbers)), flush=True)
